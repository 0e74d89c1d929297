# The tail of a bid: shared objects stay, and tasks announce themselves

## The problem

With the other designs in, `peak` missed the tick for one kind of task, `bid`. A bid needs its player, a lot, and the last bidder, who is refunded. [Advances](101-advances.md) cut its median by a quarter, and hardly touched its slowest 1%.
So those were not waiting for commits of their own.

We logged each step of the slow bids. The lots that they wanted were neither hot nor idle: each had 3 to 25 bids a second. A hot lot stays where it is, and its bids travel. These were too light for that,
so they were lent to each bidder's cell. There the bid found that it needed the last bidder too, and kept the lot for 25 to 30 ms while it fetched that. Whoever came meanwhile queued, and then did the same.

The weight of an object said how *often* it is used. What matters is whether it is *shared*: an object that is away for 30 ms, ten times a second, is away for a third of the time.

## What we tried

One machine, six nodes of one cell, a round trip of 1.5 to 3.5 ms, 12,000 players, 8 s timed. These are single runs on a machine that had other work, so a few ms mean nothing. The switches are in 78b5cb1.

| | `bid` p50 | `bid` p99 | |
|---|--:|--:|---|
| before | 23.6 | 54 | |
| A. An object that cells use in turn draws its tasks, however light it is | | 50 | kept |
| A, with [remote reads](108-remote-reads.md) | | 48 | kept |
| B. That, and the lot's cell remembers where the last bidder lives | | 46 | kept |
| C. That, and a task announces itself as it sets out | 19.5 | 43 | kept |
| B, with advances | 15.7 | 37 | 18% more packets. Still optional |
| C, with a group commit every 1 ms | | 41 | 18 µs more CPU, and 30% more packets. Rejected |

**A** first counted the uses by other cells' players. That would also hold a player's own object in its old cell just after the player has moved. Now it counts how often the using cell *changes*, less one.

**C** is a hint, sent ahead of a task that is waiting for its loans to commit. The lot's cell knows from the lot's [trail](42-trails.md) whom the next bid will refund, and fetches that meanwhile. So two waits
overlap that were in a row, and no invariant changes.

On six separate machines, in turn, with 20 s timed:

| | p99 | `bid` p99 | round trip |
|---|--:|--:|--:|
| before (2c8dcca) | 68, 58 | 110, 115 | 3.9, 4.2 |
| with all of it | 70, 47 | 97, 72 | 4.6, 3.5 |

## What it costs elsewhere

One 32-core machine, one short run each, with and without A, C and remote reads. All but the first have six nodes, a round trip of 2 ms and a sync of 1 ms.

| | with | without |
|---|---|---|
| `peak`, 25,000 players, 3 nodes | p99 28, within the tick | p99 48, and 85 for `bid` |
| `uniform`, 8,000 players | p99 46 to 61 in every second but one, which had 200 | 40 to 62 |
| `thrash`, 6,000 | p99 92, for one bad second | 70 |
| `untidy`, 6,000 | 3,286 refused | 3,601 |
| `boss`, 6,000 | 59,242 a second, 51,636 refused | 59,148, and 43,477 |
| `auction`, 6,000 | 33,838 a second, overloaded | 39,189, overloaded |

Single runs cannot show a small loss, and `auction` may be one. Neither storm holds with these delays, either way. More places at admission did not help them: with 1,024 and 4,096, `auction` committed 33,884 and 38,673 a second, and `boss` refused three times as much.

## What is left

The slowest 1% now follow the time that is stolen from the worst machine: see [109](109-two-ideas-that-lost.md#leaders-that-leave-a-stalling-machine).
