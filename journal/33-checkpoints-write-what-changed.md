# Checkpoints write what has changed

## The problem

At Tidefall's peak, with 50,000 players, a node logs about 100 MB a second. Every online player's 20 KB of objects change
between any two checkpoints, by a few dozen bytes each. A checkpoint read each object, applied its deltas and wrote it back, and
the tree then copied it from level to level. We allowed storage 15 µs a task over three nodes, which share one disk.

`crates/store/examples/peak.rs` gives one store that work: the game's sizes and rates of writes, and a checkpoint for each eight
seconds of play. The figures are for one node, 10,000 players and 40,000 accounts. The machine was busy, so we compare processor
time and bytes, and not wall time. There was one run of each, all at once.

| how a large object is kept | µs a task | bytes written a task | µs a load |
|---|--:|--:|--:|
| whole, in the tables, with lz4 | 9.1 | 2,301 | 8 |
| whole, in files apart from the tables | 7.7 | 1,403 | 8 |
| an old version and a delta, both in the tables | 2.8 | 235 | 19 |
| **an old version apart from the tables, and a delta** | **2.7** | **96** | 18 |

The first row is 575 MB a second on each node at peak. The last is 24. At full size, with 50,000 players and 200,000 accounts and the files in memory,
the last took 3.1 µs and 161 bytes a task. The log is not in these figures.

## What we chose

A large object is two records, its *bulk* and its *head* (`objects/shelf.rs`). The head holds one delta from the bulk to the
present. A delta is a list of stretches to copy, so a chain of them can be joined into one without the object (`delta/plan.rs`).
A field that changes a thousand times still takes a few bytes. A checkpoint reads the head, joins the new deltas to it and writes
it back. It touches the bulk only when half of the object has changed, or when the log has brought a whole value.

So a checkpoint no longer reads cold objects at all. The price is a second lookup in each load. On eight threads, 70,000 loads took
0.2 to 0.3 s from the operating system's cache.

Values of 1 KB and more lie in files of their own, so compactions move only pointers. That reverses
[an earlier choice](14-one-log-and-one-tree.md), made on mostly small objects. We doubted that the engine collects those files. With ten
times the usual share of whole values, a world of 250 MB took 433 MiB after 40 rounds, and 433 MiB after 160.

We weighed three more, and did not build them:

- **Rarer checkpoints alone.** The cost falls only in proportion, and memory and the time to restart rise as much.
- **Carrying small deltas over in the checkpoint.** They would be written every time, and kept in memory on every replica.
- **Loading sorted tables, with no journal.** It would halve what is left, which is already less than the log writes. The
  [receipts](15-damage-is-detected.md) need batches. For the same reason of size, checkpoints are not paced.

*Later:* it does not, once the tree is deep. Bulks are now [in the tables again](bugs/garbage-never-collected.md).

## A wrong guess

In a real cluster with `--memory 512MiB`, a checkpoint took 100 ms of processor time and a load 111 µs. The example had a cache of 256 MiB,
and showed nothing. The engine's cache has four shards for each core, so on 32 cores a shard of a 32 MiB cache is 256 KB, about the size
of one table's index and filter. With both split into small blocks, a similar run took 17 ms and 18 µs.

## The log

Two clusters played `peak` side by side, with 2,000 players. In three busy spans of 10 s, lz4 saved 11 to 20% of the log's bytes. The log's
threads took 8.6 s with it and 7.8 s without. It stays on, since the log is now most of what the disk does.

The entries that are retained for a replica that is behind are read from memory, so the disk no longer keeps them. The engine's limit is
one and a half times the cells' checkpoint sizes. Under play nothing much is copied forward. Seeding with a small `--memory` does copy, because the engine takes a
log of a few huge entries for an idle one: up to 1.6 bytes were written for each one logged.

The kernel's count of bytes written by a node can be 300 times the log. It counts a whole 2 MB page of a reused file at each sync. The device gets only what changed.

## The cell's thread

The overlay was a map of vectors of separately allocated changes. It is now a map into pages of 64 KB. Filing a delta of 26 bytes takes 37 bytes and
about 140 ns. Pages and truncated entries are freed on one of the store's threads.

Two costs remain. A checkpoint begins by cloning the books: 3.5 to 4 ms with 40,000 objects away from home. And a new leader gathers an object's
deltas on its own thread: 8 to 19 µs for a chain of 28.

## Memory

`--memory` now sizes [everything together](../docs/reference/configuration.md#memory). One thing had no limit at all: a log that grew faster than checkpoints could
drain it. A replica that is a whole checkpoint ahead now answers `busy` if it leads, and ignores new entries if it follows. Holding back the follower's
writes would have been simpler, but its answers to heartbeats queue behind them, and the leader would have stepped down.

Three nodes seeded a world four times the size of their caches, played `peak` with 1,000 players, and read the whole world twice. The most that one node ever held:

| `--memory` | world | with huge pages | without |
|--:|--:|--:|--:|
| 256 MiB | 0.8 GB | 681 MiB | 628 MiB |
| 768 MiB | 2.3 GB | 1,277 MiB | 1,101 and 1,184 MiB |

So a node with less than 2 GiB does without huge pages. What comes on top was 330 to 420 MiB at both sizes. Of those five runs only one, at 256 MiB, was within
the tick. The machine and its disk were shared with other work, so they show the memory and not the latency.

## Not covered

The engine syncs a new file of large values, but not the folder that holds it. ext4, XFS and btrfs make a new file's name durable with the file. On a
file system that does not, a power cut could lose one, and the store would be set aside as damaged.

The damage tests' workload now has deltas and more large values. Of 1,500 trials, 1,072 were set aside at the start and 106 after a fault, 320 were
unharmed, 2 gave an earlier state, and none was wrong.
