# 461. Timing the market

[Indexes](385-indexes.md) had never been timed. The aim was 20,000 tasks a second within the tick, with a million listings, and twice PostgreSQL.

All figures are single runs of `bench/market.sh`, on three nodes of one 32-core machine. Except where it says so, that machine was building other programs at a lower priority, so the tails are rough. Every answer was checked, and right.

## The start

On a quiet machine, with a million listings, 396b0642 did 11,900 tasks a second at a p99 of 12 ms, and 23,800 at 128 ms. It got no further than 26,100.

385 had suspected the last leaf of `by_end`, and three descents for each edit. The profile of the leader's thread showed something else first: `memmove`, and the cloning and dropping of `Bytes`.
A write copies a leaf, and a leaf was about 48 counted pointers to keys, and as many empty values. Each was an atomic change to a cold line, once for the copy and once for the drop. Then the insertion grew the copy, and moved it again.

## What changed

| change | why |
|---|---|
| An index's key of up to 46 bytes lies within its leaf | A copy is one block, and a search follows no pointer. The stored bytes of a key are the same |
| An index's leaf has no values | 2 KiB less to copy, and two bytes less to store for each key |
| A node is copied with room for one more | No second copy |
| An edit descends twice, not three times | `put` says whether an entry came or went |
| A scan counts its keys' bytes without making them | An allocation for each key |
| Long keys compare their slots first | Minted names differ only near their ends, and a task's objects are searched in a line |

They went into one build, since a build took up to a quarter of an hour, so none has a figure of its own. A second tree of packed bytes might be quicker still, but would be the same logic twice.

With 200,000 listings, and nothing else changed that bears on it:

| offered, tasks a second | before | after |
|---|---|---|
| 14,400 | p50 82 ms, p99 931 ms | p50 10 ms, p99 35 ms |
| 20,400 | 10,900 were done | all were done, p99 86 ms |
| 26,400 | | all were done, p99 95 ms |

The machine's other load differed between those runs, so trust the direction more than the ratio.

## The end

With a million listings, at 9ddfaf6b, which also has that day's work on the leader and the node:

| offered | Unzoned: p50 / p99 | PostgreSQL 18: p50 / p99 |
|---|--:|--:|
| 12,000 | 7 / 14 ms | 4 / 26 ms |
| 20,400 | 7 / 17 ms | 3 / 20 ms |
| 31,200 | 9 / 23 ms | 102 / 420 ms |
| 48,000 | 14 / 44 ms | it did 38,200, and fell behind |

So 20,000 is met. Twice PostgreSQL is **not shown**: its limit within the tick lies between 20,400 and 31,200, and ours at 47,400 or above, which is 1.5 to 2.3 times. That needs finer steps on a quiet machine, in turns.
`bench/market-postgres.sh` has two standbys of which one must sync, 384 clients, and READ COMMITTED. It checks no answer, and times a search and its purchase together.
Its first two runs gave PostgreSQL 27,000 and 31,000 at most, and never the tick. They counted the seconds in which `pgbench` connects.

- **30,000 lots that end together** were gone after 2.3 s, beside 20,300 tasks a second. Players' p99 was 54 ms, just outside the tick. Beside 5,900 a second, with 100,000 listings, it was 1.9 s and 29 ms.
  That is with one timer that asks an index. A timer for each lot, which once held players up for 6 s, was not timed again.
- **An overload** of 40 s, with 50,000 to 180,000 listings and twelve cells, committed 53,100, 55,900, 54,300 and 53,600 a second in its four quarters. By hand, such a load had been spread, and had halved.
  A world with fewer cells was not run beside it, nor was one that is spread by force.

## What is left

- A search logs its reply in its session: 1.3 KB for half of all tasks.
- Each listing on a page costs a look-up by name, and has its key made again as a check.
- A `SortedMap` has the fast codec only for the keys that [its page](../docs/game/collections.md#what-it-costs) lists.
