# A task that writes two busy anchors

## The problem

In Tidefall a change of sector writes two sectors, which are usually in different cells. So one is lent, for two commits and two hops, and its users wait.
A commit is two hops itself, so that is six hops. [At full size](690-the-main-job-at-full-size.md) this set the ceiling: with no sector lent, the model commits all that is offered.

We looked for a way to run such a task without that wait. The five promises must hold, handlers stay plain code, and a dead cell may block no more than it does today.

**We found no sound way to remove the wait. We found one that takes two of the six hops off it:** a follower relays the letters.
It is kept as [a patch](730-relay.patch), for 8a0a3d5b, since **it gained nothing on 150 real servers:** [925,893 tasks a second with it, and 982,462 without](701-full-size-again.md#each-change-on-these-servers), in one run each. There the packets are the limit, and it adds some.
An AI model that had not written it attacked it on real processes, in most of 50 checked runs with about 500 faults, and found no loss and no wrong answer. It may pay where a network is slow but not full, which we have not measured.

All figures are single runs of the model, which repeat exactly. None is from real servers.

    cells --waits --counted --shrunk --lean --cells 40 --players 16000 --cpu-scale 4 --ramp 8 --warm-up 14 --seconds 6 \
          --beat-ms 16 --far-players --uneven 1 --round-trip-ms 30

It offers 80,000 tasks a second, and 1,280,000 in all. A world that has fallen behind in the ramp answers more than 80,000 while it catches up, so **the sum over all twenty seconds is the better measure.**

## Why some wait must stay

Let a task write X in cell A and Y in cell B. Once an answer has shown the new X, no task that is sent later may see the old Y. With no clocks, A can know that B has stopped serving the old Y only by a message.
So A's first answer with the new X comes at least a hop after B has stopped. The same holds the other way round. Add the two, and the gaps in the service of X and of Y come to two hops at least, however they are shared out.

A cell must also remember through a failover that it has stopped, so each of those two messages follows a write to a majority. Our loan puts the whole gap on one of the two objects.
What can be saved is the way from the majority back to the leader, and then out to the other cell.

## What each idea could gain at most

These are hacks, and all are unsound. They are on top of the four cures that [690](690-the-main-job-at-full-size.md) tried. [The patch](730-trials.patch), for c04590bb, has them with that page's switches.

| | switch | answered in all, thousands | a second, in the last six | a loan's mean length, ms |
|---|---|--:|--:|--:|
| The four cures | | 820 | 70,473 | 129 |
| A sector may be read until its loan leaves | `READ_LENT=2` | 821 | 70,526 | 130 |
| It may be read throughout its loan | `READ_LENT=1` | 824 | 71,630 | 135 |
| Its loan leaves before the commit | `EARLY=1` | 1,145 | 90,155 | 91 |
| So does its return | `EARLY=3` | 1,249 | 82,016 | 50 |
| No sector is lent | `ONE_SECTOR=1` | 1,267 | 80,098 | |

**We had guessed that the readers were the problem,** since they are three in four of those who wait. They are not: they all run at once when the sector is back.
The limit is that a sector serves one crossing for each loan. Sectors were away for 60% of the time, so crossings queued, and each held a ship that others wanted. Only shorter loans help with that.

## The designs that are not sound

None of these was built beyond the hacks above. The executions come from reasoning, or from the pages that are linked.

**The lender's readers go on with the old value.** The borrower commits T and answers its player. A friend then reads the old X at the lender, which breaks the order of real time.

**The same, but T's answer and effects wait until the lender has taken the return.** That moves the wait to Y's users. It also spreads, in two ways:

- D reads T's Y and an untouched W, and is held. U overwrites W, and is answered. R is sent after that, and reads the old X. Now R < T < D < U < R. So whatever follows a held task in any way must be held too, and a dead lender then stops much of the borrower.
- A lends X to B for T1, and B lends W to A for T2. R1 sees T2 and the old X. R2 sees T1 and the old W. Now R1 < T1 < R2 < T2 < R1. So a reader of an old value must keep off all that is held.

With both rules it may be sound, but a dead cell blocks more than today, and it could gain 0.5%.

**Reading until the loan leaves** [fails when a machine is resumed](501-long-round-trips.md#reading-an-object-until-its-loan-leaves-which-lost) from a snapshot of its memory.

**The loan leaves before its commit, and the borrower commits.** These were [advances](101-advances.md), which froze cells and [spoiled objects](bugs/advance-of-an-old-value.md).
To commit the loan's intent first, and go on writing until the value leaves, fails like them: a resumed lender has forgotten that it has left.

**The loan leaves early, and the borrower's commit waits for the confirmation.** That is sound, and gains nothing. The confirmation comes when the loan would have come, and the handler takes microseconds.

**Users run ahead on a predicted value.** If they run only in memory until the return, that is the same as waiting. It gains only if their results are logged, or lent on, before the prediction is known to be right.
A handler is opaque, so any prediction may be wrong: B may reject T because Y is full. A has then committed tasks on a value that never was, and C others on what A lent it.
A sound version needs log entries that can be undone, across cells, and a dead B would hold up all that depends on its verdict. Its bound is the table's last row.

**Both cells compute T from each other's inputs.** They can disagree, as in the middle of a game's upgrade, or if the handler runs away on one of them. So one must decide, and that is a loan again.

## The designs that are sound, and lost

These two were only reckoned:

- **Users follow a lent anchor.** Each then makes a visit, which takes as long as the loan, with its own objects away too.
- **One loan serves all of an anchor's crossings.** Each has another partner, in another cell, so all would have to meet in one. Both anchors are then lent. At 7.5 crossings a second for each sector, that saves nothing unless they meet less often than every half second.

These were run. They change only hints and timing.

| | switch | answered, thousands |
|---|---|--:|
| The four cures | | 820 |
| An entry with an anchor's letter is sealed though eight are in flight | `SEAL=1` | 826 |
| Entries are spread evenly over a commit's time | `PACE=0.125` | 834 |
| A want is withdrawn when nobody waits any more | `UNWANT=1` | 836 |
| An anchor stays at home while its partner's loan is on its way | `COMING=2.5` | 837 |
| **An anchor weighs more for the time that it has been away,** so the other is lent | `ABSENT=10` | **981** |
| The same, at half and at three times the strength | `ABSENT=5`, `30` | 945, 946 |
| The same, for every object that is no player's own | `ABSENT_ALL=2` | 799 |
| `ABSENT=10`, and a task stays where it has asked for an anchor | `STAY=2` | 925 |
| `ABSENT=10`, and a task with two anchors never lets go | `NOSTALL=1` | 869 |
| `ABSENT=10`, and other cells' wants add weight | `WANTS=3` | 897 |

The gain of `ABSENT` did not last. On the cures as they were then built, it was 5%, and 1.5% beside the relay. We did not find out why, and left it out.

## The relay

With three voters, an entry that the leader has synced is committed at the moment when one follower has synced it too. The leader hears of that a hop later.

```text
as it is   leader ──> follower ──> leader ──> other cell
relayed    leader ──> follower ──> other cell
```

1. When the leader has synced an entry with a letter that moves an anchor, it makes that cell's mail at once. The mail has the earlier letters too, and their visitors.
2. It gives the mail to the follower that is furthest ahead, with a *warrant*: that follower's identity, and the entry's [mark](../crates/replica/README.md#a-machine-that-goes-back-with-its-memory).
   It does so only if the two of them are a majority, both are counted, and no change of membership is pending.
3. The follower sends the mail on once it has acknowledged that very entry, in that term, under that identity.
4. The leader sends the same packet at its own commit, in case the first is lost. Its postmark keeps the visitors from coming twice.

Nothing leaves the cell before its commit, nothing new is stored, and the receiver is unchanged. [101](101-advances.md#other-designs) had a like idea as its fallback.
Only mail of up to 64 KiB is relayed, one mail in eight at most, and only where commits take 8 ms or more. Cells with four or five voters relay nothing.

### What it gains

By itself, with none of the four cures, the last six seconds rose from 46,000 a second to 67,932. On the trial cures the sum rose from 820,000 to 1,088,000, and a loan took 90 ms for 129.
On the cures as they were built, at 31771055:

| | without | with |
|---|--:|--:|
| 30 ms: answered in all, thousands | 813 | **1,102** |
| a second, in the last six | 69,848 | 91,939 |
| refused then | 23,021 | 8,298 |
| 20 ms, beside one sick cell: a second, in the last six | 69,704 | 74,687 |
| p50, ms | 175 | 97 |
| 2 ms, even, with near players: p50 / p99, ms | 6 / 20 | 6 / 20 |

The rest are from just before that commit, and had no limit of 8 ms:

| | without | with |
|---|--:|--:|
| 12 ms, with a beat of 8: p50 / p99, ms | 47 / 290 | 45 / 260 |
| packets, and bytes between nodes, for each task | 1.83, 2,116 | 1.92, 2,703 |
| 2 ms: p50 / p99 | 6 / 20 | 6 / 20 |
| packets and bytes | 1.93, 2,134 | 2.02, 2,767 |

At 2 ms it only costs, and hence the limit. The other games had 12 cells and 4,800 players, at 12 ms:

| p50 / p99, ms, and packets for each task | without | with |
|---|--:|--:|
| `matches` | 35 / 262, 1.04 | 36 / 162, 1.11 |
| `city` | 40 / 158, 1.15 | 40 / 140, 1.24 |
| `meadow` | 47 / 195, 0.57 | 44 / 149, 0.64 |
| `guilds` | 32 / 88, 1.00 | 33 / **97**, 1.01 |

To relay every letter gave 1,209,000 on the trial cures, but took 2.9 packets for each task instead of 1.6. The rented network [charges for packets](550-what-the-network-charges.md), and the model does not.

The model flatters the relay in one way: its distant cells have followers at the usual distance. The relay saves the leader's way in and out, so it saves most for them.

### The evidence

- **The restart model** counted a commit only while its leader still led. With `--warrants`, a follower's acknowledgement counts by itself, even after the leader has died, rebooted or lost its disk.
  All 108 of that model's tests were run so. No verdict changed, and 28 had other counts of states. The models of objects and sessions know a cell only by its commits, so they are unchanged. `witnesses` was not extended.
- **The simulator** relayed every letter in 600 seeds of all modes, and in 900 of those with resumed processes, rollbacks, plots, stand-ins, backups, strains and crash loops. All passed. The patch adds the extra `+relays`, which does that in two seeds of five.
  Those 1,500 ran on an earlier form of it. The last form passed 1,000 more, and all 536 staged scenarios, most of which commit too quickly to relay anything.
  If a follower does not wait for its acknowledgement, 2 seeds of 100 fail.
- **It found one bug first,** within seconds. A relayed return carried the borrower's *committed* receipt, which did not yet cover the loan. A lender that had not heard of its own commit took that return for one to its successor, and stopped.
  The mail now has the receipt as of its entry, and such a lender drops it.
- With every letter relayed, three staged scenarios fail. One no longer reaches its staged moment, one counts 210 loans where it allows 200, and the third runs scenarios with planted bugs, of which three end otherwise than it expects.

### A commit that no leader has known of

On disk it looks like any other whose leader has died before telling its followers. What is new is that the follower's acknowledgement may come after the leader has gone.

| who | why it stays right |
|---|---|
| An election | The winner needs the leader's vote, and so the entry. Or it needs the follower's, which has then left that term, and honours no warrant of it |
| A muster | It hears the whole roll. The follower was on it, and leaves it only by a later entry |
| `recover` | It goes by the letters that other cells have taken, and by how far their mail said that the log had committed. The relayed mail names its own entry |
| A backup's cut | The mail is made after its entry was sealed, and tells of the latest cut |
| Mail that the books cannot explain | That stops the cell when its entry commits, so nothing is relayed from that entry on |

### What it costs in a failure

Both cases need a machine that is [resumed from a snapshot](../docs/limits.md#memory-snapshots) with no generation counter, which three replicas do not survive in general. Both are from reading the code.

- A leader that is refuted drops the entries that it has not seen commit. One that was relayed then rests on the follower's disk alone, until the next leader has copied it.
- A resumed follower may acknowledge an entry that it has since given up by voting. Before, that did harm only if the old leader still ran. Now a warrant in its memory is enough.

## What stands in the way

A loan still takes four hops and two syncs, and a sector still serves one crossing for each. The model's ramp leaves a backlog, so its p99 at 30 ms is still over half a second. Two hops is the least that any design could take.
