# Advances: lending without waiting for the commit

**Advances have been [removed](bugs/advance-of-an-old-value.md).** This entry describes them as they were, with `--advances true`. Most of this entry is the design, and what the `objects` model made of it. [The end](#as-built) says how the runtime differs, and what it gains.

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

Each of the 25 switches has a test with a shortest execution that goes wrong without it. testing/model/README.md lists them, and the sizes that were searched with all of them in.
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

## As built

The lender's side is `leader/commit/lines.rs`, and the borrower's `state/books/advances.rs`. The two letters are called `Hail` and `Hailed`, since `Fence` was taken. It is simpler than the rules above, and dearer in a failure:

- A line covers every object, and **a new leader is frozen whole** until each line has answered. It takes mail, returns what it is lent, and logs cuts. That is one `if` in `Leader::work`, where freezing single objects would have
  touched every reader of a tenure. The model has checked the finer rule, and only a smaller, earlier model this one.
- After 0.9 s it tells other cells that it is stuck, so tasks that need it are rejected.
- Lines close when they are idle for 5 s, when their cell is quiet, and before a handover. The rule about which cells may have a line at all came later, in 78b5cb1.
- An advance carries the value, and the letter that confirms it does not.
- Taking one logs how far its sender had committed, so that `recover` sees what survivors lack.

Seven planted bugs take out one rule each. Random seeds catch four of them, in 2 to 11 of 300, and staged scenarios the others. The first thousand seeds found no wrong answer, and one cell that stayed frozen. That was
a fault in resending letters, which had nothing to do with advances.

**The gain.** Six machines, `peak`, 12,000 players, 20 s timed, in turn. About nine loans in ten were advanced.

| | round trip, ms | p99 | `bid` p50 | `bid` p99 | packets a task |
|---|--:|--:|--:|--:|--:|
| without | 2.7, 3.5, 2.5 | 36, 45, 35 | 26 in the first | 75, 82, 65 | 0.69, 0.66, 0.70 |
| with | 3.1, 3.3, 3.6 | 35, 37, 39 | 20 in the first | 58, 60, 63 | 0.79, 0.77, 0.77 |

The median `bid` waited 8.3 ms for the lot and 8.3 for the last bidder. With advances it waits 3.0 and 2.6. But its slowest 1% waited 24 and 38, and still waits 23 and 28. We had expected the tail to
shrink with the median. Those bids were [behind other loans of the same lot](107-the-tail-of-a-bid.md).

In [three runs of full length](157-figures-of-many-small-cells.md#on-separate-machines), `bid`'s p99 was 47, 56 and 150 ms with advances, and 118, 66 and 412 without. The first is the only run of 12,000 players that has been within the tick.

**The price.** The independent check lost some cells three times, with the same seed. Without advances, bystanders committed 530, 291 and 25 tasks during the outages. With them, none.

With the rule for lines, bystanders commit again. One of six machines was killed under `peak`, once with advances and once without. The affected sessions' p99 was 490 ms against 278, and the others' 48 against 54.

**Why it is off.** Since [tasks announce themselves](107-the-tail-of-a-bid.md), it gains less than the machines' noise: `bid`'s p99 was 65, 171 and 101 ms with it, and 115, 111 and 79 without. With it, a power cut after which one machine stays dead can freeze cells that have lost nothing.

The model of advances, and the sizes at which it was checked, are in `testing/model/README.md` and `testing/model` as of 4caf4877. They were deleted with the last of the code.
