# Old versions of large objects filled the disk

## How it showed

A review of fc20509 wrote the same 40,000 objects of 5,000 bytes over and over, beside some small ones. Their 190 MiB took 1,645 MiB on a real node, and went on growing.

## Cause

Values of 1 KB and more lay in files apart from the tables. `fjall` rewrites such a file only in a compaction that has every table that points into it. Once
the tree has two levels, hardly any compaction does. A file then stayed for as long as one value in it was alive.

## Fix

Large values lie in the tables, like all others, so there are no such files to collect. That also cures [blobs-folder-not-synced](blobs-folder-not-synced.md). Three things go with it:

- An object's bulk has a key in a range of its own. Heads change far more often, and are compacted without the bulks.
- The levels above the last may be all garbage, so their sizes now follow the real size of the last. With the engine's fixed ratio, one of them could be as large as the world.
- The tables of a replica that has been erased, or replaced by a snapshot, are dropped whole. Its deletions alone freed nothing until later writes had pushed them down the tree.

We considered merging the whole tree whenever garbage had grown, which stalls checkpoints for a time that grows with the world. We also considered writing a stale
file's live values again, but the old pointers keep the file until they too are compacted.

## What it cost

The layout of a data folder has changed. Backups have not. Compactions now copy large values, so more is written. `examples/peak.rs`, with 10,000 players and 40,000 accounts,
once each, in a debug build on a busy machine with the files in memory:

| | before | after |
|---|--:|--:|
| bytes written for each account seeded | 44,725 | 72,755 |
| bytes written by checkpoints, for each task | 169 | 252 |
| µs of the store's threads, for each task | 4.0 | 4.0 |
| µs for a load of any object | 27 | 35 |

That world has 1 GB. A larger one has a deeper tree, and writes each large value more often. We have not measured one of tens of gigabytes.

## Tests

Both are in `crates/store/tests/serving.rs`, with every size divided by 64.

- `a_world_that_does_not_grow_does_not_fill_its_disk` allows twice the world. The old store, with those sizes, took 3.4 times. At full size, with `UNZONED_SHRINK=1`, 260 MB now take 372.
- `an_erased_replica_gives_back_its_room_though_nothing_else_is_written` failed until tables were dropped.

The first case was run again on a real node. All of its objects took 517 MiB, the callers' ids included, where they had taken 1,855.

## Attempts to break it

Three real nodes, in a debug build with `--memory 1GiB` and their files in memory, took 30,000 objects of 50,000 bytes, which is 1,430 MiB. Each was then written over five times, in random order, with a caller's id beside each write.
A node's folder, looked at every two seconds, had at most 2,332 MiB, and its memory was at most 970 MiB. With 50,000 objects, which is 2,384 MiB, they were 3,964 MiB and 1,061 MiB. All are within what [the sizing](../../docs/operations.md) allows.

Later runs did worse. Thirty players wrote at random through all three nodes, in six cells, and each emptied an object before filling it again. The machine's load average was about 90. These are the largest folder and the most memory, in MiB:

| objects | the world | build | written over | folder | memory |
|--:|--:|---|---|--:|--:|
| 80,000 | 3,815 | release | stopped in the second round, for want of room | 8,513 | 1,531 |
| 60,000 | 2,861 | release | likewise | 7,756 | 2,073 |
| 44,000 | 2,098 | release | five times | 7,349 | 1,895 |
| 44,000 | 2,098 | debug, with drift paced | five times | 6,937 | 1,469 |

In the third run the last level alone held one and a half times the world. We think that objects which move between cells leave their old copies there, but did not check it. Those folders stopped growing in the third round, and ended at 4,931 MiB or less.
Their peak came with a [storm of drifting objects](drift-storm.md). Even without that, a folder can take about three times what the node holds, so the sizing now says three, where it said two.
**That is not settled.** In the fourth run two folders ended under 3,000 MiB, but the third ended at 6,372, and had grown in every round. Its peak was 3.3 times the world. We did not see its levels.
Compaction goes by the tables' sizes, and a deletion is tiny. So the room of large objects that were deleted, or have left a cell, may come back only when more is written among them.

Dropping an erased replica's tables was part of the [runs against a model](store-halts-at-2gb.md#attempts-to-break-it).
