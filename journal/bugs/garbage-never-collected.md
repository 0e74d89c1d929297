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
A node's folder, looked at every two seconds, had at most 2,332 MiB, and its memory was at most 970 MiB. With 50,000 objects, which is 2,384 MiB, they were 3,964 MiB and 1,061 MiB. All are within what [the sizing](../../docs/operate/operations.md) allows.

Later runs did worse. Thirty players wrote at random through all three nodes, in six cells, and each emptied an object before filling it again. The machine's load average was about 90. These are the largest folder and the most memory, in MiB:

| objects | the world | build | written over | folder | memory |
|--:|--:|---|---|--:|--:|
| 80,000 | 3,815 | release | stopped in the second round, for want of room | 8,513 | 1,531 |
| 60,000 | 2,861 | release | likewise | 7,756 | 2,073 |
| 44,000 | 2,098 | release | five times | 7,349 | 1,895 |
| 44,000 | 2,098 | debug, with drift paced | five times | 6,937 | 1,469 |

In the third run the last level alone held one and a half times the world. We think that objects which move between cells leave their old copies there, but did not check it. Those folders stopped growing in the third round, and ended at 4,931 MiB or less.
Their peak came with a [storm of drifting objects](drift-storm.md). In the fourth run two folders ended under 3,000 MiB, but the third ended at 6,372, and had grown in every round.
That led to the [second cause](#deletions-weighed-nothing). [A like run with its fix](#with-all-fixes) took under twice the world. The sizing still says three times what a node holds.

Dropping an erased replica's tables was part of the [runs against a model](store-halts-at-2gb.md#attempts-to-break-it).

## Deletions weighed nothing

Compaction goes by the tables' sizes, and a deletion is tiny. If little else was written among its keys, it never reached the last level, where its object lay. Each cell has its own range of keys, so each kept the room of the most that it had ever held.
**A folder had no bound in terms of its world.** This is the store alone, with every size divided by 64, and 6,000 objects of 5,000 bytes. The figures are its tables, as multiples of those 30 MB:

| | before | with a first form of the fix, which had twice the ballast |
|---|--:|--:|
| emptied and filled again at random, eight times | 1.2 to 1.4 | 1.2 to 1.3 |
| all replaced by new objects in the same cell, five times | 1.3 | 1.3 to 1.5 |
| all moved to another cell, once | 1.9 | 1.1 |
| moved six times | 6.7 | 1.2 |
| 50,000 objects of 450 bytes, all deleted, as a multiple of what they had been | 1.1 | 0.15 |

Now a record that is deleted, or loses more than half of its bytes, gets *ballast* (`Batch::free`, in `objects/tree.rs`): deletions of keys beside it that never were, half as many bytes of them as it frees. They sink with it, and vanish when they are merged into the last level. [Some were only moved there](stranded-deletions.md).
So the last level's garbage is at most about twice the levels above it, and those follow its size. By arithmetic, a tree of some gigabytes or more then takes under three times its objects, and a smaller one up to some hundred MiB more than that. No format has changed.

We would have chosen the tables to merge by their deletions, but the engine's types for a strategy are private. Merging the whole tree would stall checkpoints for a time that grows with the world.

**What it cost.** To delete an object, or move it away, now writes half as many bytes as it has. The first test below, at half of the real sizes, writes 2 GB and deletes 1.5: that took 55 s of processor time, and 34 s without the fix. The first form, whose keys were also shorter, was given up for its slowness. Tables of ballast keep about a 64th of their size in memory, by arithmetic. A bulk that is replaced is first read, for its size.

**Tests.** `objects_that_move_from_cell_to_cell_leave_no_copies_behind` allows twice its world, and took 4.1 times without the fix. `objects_that_shrink_or_are_deleted_give_back_their_room_though_nothing_else_is_written` failed too. The first also passed with `UNZONED_SHRINK=2`, and the second with 1.

**Limits,** from reading. Deletions that an older build wrote have no ballast. An object that a small delta cuts short keeps its bulk until half of what is left has changed, or it is deleted. An erased replica's deletions have no ballast, so the few tables that it shared with others may stay.

## Erased while compaction was behind

`an_erased_replica_gives_back_its_room_though_nothing_else_is_written` failed once on a crowded machine, with 3.8 MB left where it allows 3.1. The test was right. A fresh flush spans all keys, so it cannot be dropped with one replica.
Up to ten were merged only after the drop, and then stayed. So a replica's keys are now swept once more, when compaction has next caught up. A restart in between forgets that.
`a_cell_that_is_erased_while_compaction_is_behind_gives_back_its_room`, in `objects/mod.rs`, kept all of its bytes without the fix. The older test is unchanged.

## With all fixes

Three real nodes ran a release build of b2f7ee92, with `--memory 1GiB`, six cells and their files on one disk. There were no faults. Twenty-four players called `temper`, in `testing/black-box/game`, through all nodes,
on all objects in a new random order each round. It checks an object's bytes and its round before it writes. The machine's load average was 50 to 160. Folders and memory were looked at about once a second, and the figures are those of the worst node.

| | 50,000 objects of 50,000 bytes | ten million of 100 bytes |
|---|--:|--:|
| the world, without keys and headers | 2,384 MiB | 954 MiB |
| objects in a task | 4 | 100 |
| written over | five times, and then read | four times, and stopped for want of time |
| seconds for each round, from the one that made them | 74, 105, 158, 157, 132, 125 | 249, 478, 544, 575, 454 |
| the largest folder in each, in MiB | 2,780, 4,003, 4,429, 4,487, 4,322, 4,374 | 1,614, 1,978, 1,986, 1,984, 2,002 |
| the most memory | 1,321 MiB | 1,232 MiB |
| the longest time in which no task was answered | 6.0 s | 0.4 s |
| answers of `unavailable`, whose tasks were sent again | 1,899, beside 87,500 commits | none |
| objects that were torn, stale or missing | none | none |

Memory stayed within the budget and the [420 MiB on top](../../docs/reference/configuration.md#memory). Folders took at most 1.9 and 2.1 times the world, where the sizing allows three nodes 4.5.
The large objects were offered faster than the nodes could take them: players got `busy` too, and leads were handed over 19 times. No node stopped, and none needed a snapshot in that run. Its folders ended at 3,072 MiB or less.
