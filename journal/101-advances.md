# Advances: lending without waiting for the commit

**The runtime does not use advances yet.** This entry is a design, and what the `objects` [model](../docs/models.md#advances) made of it. No gain or price here has been measured.

## The problem

A task that needs two cells waits for two commits in a row, or more: the lender's, before the loan may leave, and then the borrower's. Between machines, the steps in a row are what
miss the tick. An *advance* is a copy of the loan that leaves at once, so that the two commits overlap.

That breaks invariant 3, "nothing leaves early". If the lender's leader dies, its `Lend` may be lost while the borrower commits a task on the object and answers the player. The next
leader has books that say that it holds the object, and they are wrong. The rules below are how it finds out.

## The rules

A *line* is a cell's logged word that it may advance to one other cell. It *covers* some objects, by their keys alone, so that every replica agrees on which.

**The lender** logs `Lend`, and sends its numbered letter after the commit, as today.

1. It may also send an advance at once: its term, the letter's number, the value and its backup cut. It is never sent again. If it is lost, the letter does the work.
2. It does so only if the object exists, a line covers it, and it is *settled*: no uncommitted entry has changed the object, the cell's right to it, or the line. A `Return` that changed nothing
   counts, and so does the receipt for the last `Revoke`, which names no key.

**The borrower**

3. It takes an advance only if its term is that of the lender's last `Fence`, its letter has not been taken, it has not been taken before, and the object is elsewhere.
   It logs the loan as *unconfirmed*, and remembers its number and key even after returning it.
4. It may use the object, answer players when its own entry commits, and return it. It may not keep it until the letter has come. That letter only confirms.
5. On a `Fence` it returns what is unconfirmed from that cell, forgets those numbers, and then posts `Fenced` with the same term. Every loan that survived came before the `Fence`, so these are the lost ones.

**A new leader**

6. It posts `Fence`, an ordinary letter with its term, on each open line, before any loan.
7. An object is *frozen* if it exists, the inherited books have it here with no loan or copy out, and a line that covers it has not answered this leader's own `Fence`. A frozen object is not read, written,
   shown, lent or copied. All else goes on: mail, fences, cuts, slots, new objects, and whatever arrives or comes back.
8. A `Return` of a frozen object is an *orphan*. It is applied, by a backup too, and it thaws the object.
9. A leader opens or closes a line only when that cell has answered it. After that it needs no further word, so it can close a line to a cell that has died since. It closes the line before a farewell.

Invariant 3 becomes: nothing *uncommitted* leaves early. An advance carries only a committed value, under a committed line. Invariant 1 holds with "frozen" counted as not usable.

### What changed from the first sketch

| the sketch | now | why |
|---|---|---|
| Any object is advanced | Only one that exists | Absent keys cannot be listed or marked. Freezing them meant no handover of slots, no new sessions, and a guard in `Mint::key`. Taking slots had to unsettle all their keys. All of that goes |
| All that a line covers is frozen | Only what the inherited books have free | Nothing else was settled. Objects with copies out can still be read, and one that comes back can be used |
| An orphan is applied, and the object stays frozen | It thaws | A leader can lose only one advance of an object. And every `Return` then means the same to the broker and to watchers |
| The borrower takes any term from its fence up, and the lender waits for the answer | The borrower takes only that term | One comparison does for two rules |

## What the model found

Each of the 25 switches has a test with a shortest execution that goes wrong without it. [docs/models.md](../docs/models.md#advances) lists them, and the sizes that were searched with all of them in.
Nothing broke at 27 sizes. Five larger ones did not finish. Among the 27:

| what | states |
|---|--:|
| Two borrowers, one loan, three elections, and any entry may be lost | 287,827,464 |
| Two borrowers, two loans, one election, with deposed leaders | 61,105,782 |
| Two borrowers, two loans, four elections* | 4,630,703 |
| Three cells, two of which advance, three loans with keeps, two elections* | 18,658,289 |
| Three cells, two loans, a copy, a slot that moves, a cell that closes, one election* | 42,248,212 |
| Two cells with all of that, three loans, lines both ways, two elections* | 23,205,689 |
| Two cells, two elections, and a leader that never learns that it was deposed | 37,723,712 |
| Two cells that advance to each other, two elections, and a backup* | 36,539,767 |

\* Every entry commits at once, but for an advance's, which may be lost.

Two findings were not in the sketch.

**An orphan that changes nothing must unsettle the object.** Our first thaw forgot that. The leader took the orphan, advanced again, and crashed. Its successor took the same orphan again, and thawed
an object that the second advance had given away. So "settled" cannot be read off the index of an object's last write.

**The order of commits is no longer the serial order.** A task reads x, x is advanced, and the borrower commits a write before the read has committed. It takes three uncommitted entries. The model's judge replayed tasks in the order of
their commits, and called the read stale. It is not: it ran first, the two tasks overlap in time, and whatever else it wrote is unsettled and cannot leave. With advances on, the judge now asks whether an owner's read
was current when it ran, which is the instant that the architecture page has always named. The other way out is to let reads unsettle an object too. That is cheap, and buys nothing that is promised.

One switch is only an assertion. With `refuse-unless-elsewhere` out, an advance overtakes a `Kept`, and a cell has the object both lent and borrowed. The model came to no harm, but a `Claim` has room for one loan.

**Not modelled:** deleting an object, more than one object, `recover`, watchers, sessions, alarms, and progress. What is said of those below comes from reading the code.

## The price

**Some freeze cannot be avoided.** If a borrower can commit on the old leader's word alone, then the new leader cannot tell a borrower that took nothing from one that committed, answered a player and fell silent.
So no timeout is safe, and one of the tests shows it. All that can be chosen is what is frozen, and how often the two failures meet.

**In a failover,** covered objects wait for two more commits and a round trip, after the election. If the dead machine led other cells too, they also wait for the slowest of those elections. The failover that
we want is already over its budget, so this has to be measured. A planned handover costs nothing, if the old leader closes its lines in its last entry. Each line costs two letters for each election.

**When a cell is lost,** a cell that keeps its leader closes the line, and is no worse off than today. A cell that elects a leader before it has closed the line stays frozen until the lost cell is back, or recovered. It does
not spread, since a frozen cell answers fences. But the two failures are not independent: the machines whose death loses one cell were leading others. Counted by hand, for twelve machines that lead one cell each, over the 66 ways for two to die at once:

| where replicas are | pairs that lose a cell | cells lost, in all | cells frozen, in all |
|---|--:|--:|--:|
| On the next two machines of a ring, as today | 24 | 36 | 24 |
| The same, with the rule below | 24 | 36 | 0 |
| In four separate groups of three machines, with or without it | 12 | 36 | 0 |

So, as sketched, advances would give back much of what [silent cells](92-tasks-that-get-nowhere.md) won. One rule of policy prevents that:

> **Keep a line open only to a cell that has no replica on the leader's machine, or that is on the same three machines as the lender.**

Two deaths that lose the borrower then either leave the lender's leader alive, or lose the lender as well. On a ring it closes two of each leader's lines: 2 of 5 on six machines, and 2 of 23 on 24. Those loans would wait as today, and they would be the slowest 1%.
With replicas in separate groups of three, it closes none. That is a change to the planner, and has its own price: a dead machine's load falls on only two others.

**What remains** is a third failure, or an election in the moment before a line is closed. The worst case is a power cut after which one machine stays dead. Its cells wait for an operator, as today. But every other cell has a new leader too, so
all that is covered is frozen, in the whole world, until the operator runs `recover`. Today the other cells would serve. The documents must say so, and there should be a setting that turns advances off.

To keep the rest small:

- Have a line name the kinds that it covers, and name only those that travel: sessions, and players' own objects. A frozen cell then stops its own players, and its shared objects stay usable for everybody else.
- Close a line when its cell is quiet or has long been lent nothing, and close all before a handover or a shutdown.
- Treat an object that is frozen by a silent cell as out of reach, so that tasks which need it are rejected at once.

## Other designs

None of these was modelled, except the first, which is a choice of what lines cover.

| option | its price in a failure | why not |
|---|---|---|
| A line for each object, to the cell that it last went to | Only those objects freeze | The first loan to any other cell waits, and the target is the slowest 1%. It suits a game whose players keep to one place |
| The borrower runs at once, but nothing leaves it until the letter has come | The lender never freezes | If the `Lend` is lost, the borrower must undo committed entries. Every stall of any lender holds up all of its answers. And its own new leader must ask the lenders, so the freeze has only moved |
| A lease on the line | None | It bounds when the borrower may commit, and does not say whether it did |
| The lender's followers tell the borrower when they have synced | None: the `Lend` has committed | It saves one hop of three and no sync, for more packets. **It is the fallback,** if the freeze is too dear |
| The advance goes by way of a follower, before its sync | A freeze only if that follower is lost or restarted too | It saves a hop less than an advance, still needs all the rules above, and puts mail into replication |

An advance saves one commit of the lender's. The nearer a commit comes to its floor, the less that is worth, so measure it after that work.

## What must change in the runtime

`Note::Fence` and `Order::Fence` exist already, for eras. One of the two meanings needs another word.

| where | what it assumes, and what it needs |
|---|---|
| **Books.** `Op`, `Letter`, `Channel`, `Loan::In` | Ops to take an advance and to change a line, and the two letters. The line, the last fence and the unconfirmed loans are in the books, so they are in checkpoints and snapshots. That is a new `FORMAT`, and no line may open until the world has moved to it |
| `Books::expects`, `Books::take` | A `Loan` may find the object borrowed, or anywhere at all, if it only confirms. A `Return` may find it owned. Followers and backups do not know who has answered, so their test is "a line to that cell covers it" |
| `Books::keep`, `post`, `Op::Farewell` | An unconfirmed loan is not keepable, and its stamp comes with the letter. `Fenced` may be posted after a farewell. A farewell asserts that the line is closed |
| **Lending.** `Draft::record_and`, `Draft::grant` | The draft must know the keys that uncommitted entries touch, with those of `Effect::Revoked` and unchanged returns. The cache's index will not do. The advance is the one output that skips `Draft::release`, and should be a type that only this check can make |
| `Leader::new`, `Objects::new` | Fences go first. Unconfirmed loans without a value are returned like the rest, and stay on record |
| `Objects::get`, `can_lend`, `Tending::serve` | Each takes "owned" for "usable". Frozen should be a `Tenure` of its own, so that no match can forget it. A thaw must wake waiting jobs, wants and subjects |
| `Objects::take`, `Inbox::take` | A letter that confirms must not replace the value, nor be returned for lacking one. A gift is kept only then, so `Tending::end_loan` must hold it until then |
| `Inbox::expects` | `ends_unsent_loan` takes a quick `Return` for a successor's mail, and `Draft::release` would panic |
| `Tending::recall`, `recall_if_late` | They wait for `has_sent`. That is safe, but gives back the commit that was saved |
| `Reach::is_lost` | An object that is frozen by a silent cell is lost. Otherwise tasks wait five seconds again |
| **Sessions.** `travel` | The visit waits for the commit. It may go early only if all that it takes along was advanced. A session whose last task has not committed is unsettled, so tasks that follow closely gain nothing |
| `busy`, and promise 5 | `busy` stays true: it speaks only of one copy, and a frozen session cannot be written, so nothing can be rejected in it. But a leader that has lost its majority can now advance a session, and its task commits elsewhere. That is safe, but the promise's words must allow it. The `minority` check is not affected |
| **Alarms.** `Dispatch::start`, `alarms::answer` | An alarm must not be answered before it has committed, so its visit never goes early. One for a frozen object is put off like any other |
| **Watchers.** `Publisher::attend` | It confirms whatever is owned, and would show a frozen object's old value to a player who has seen the new. Frozen must count as lent. `Subjects::note_return` is right as it is |
| **Inspector.** `look` | The same. It needs a `Standing` for frozen, with the cells that it waits for, and `status` should name them |
| **Backups.** `heed`, in the inbox | An advance must come in mail, so that the cut and the era are heeded first |
| `Rerun::receive` | It reports an orphan as lost changes. It must apply it. A salvage then no longer notices a `Return` whose `Lend` went with the end of a log, unless it compares `heard` as `tears` does |
| **`recover`.** `tears`, `Tally` | They count letters, and an advance is none. Survivors could lack a committed write that a borrower has built on. Taking an advance must log `Note::Heard` with the sender's committed index, as `AlarmDone` does |
| **Farewells.** `parting::attend` | It must close the line first, and so wait for the answer. A cell may go with a `Fenced` still on its way to it, which is harmless |
| **Handovers.** `Replica::lead` | It closes the lines before it hands over. `Mover` and `Mint` need nothing |
