# With about 2 GB of small objects, every replica stopped writing for good

## How it showed

A review of fc20509 filled three nodes with objects of 900 bytes. At 2.2 million, no task committed any more. Nothing was logged, every node said that it
was ready, and a restart bought a few hundred tasks. The store alone stopped at 5.4 million objects of 400 bytes.

## Cause

`fjall` takes one step of compaction after each flush, and at no other time. In a deep tree a step moves less than a flush brings, so unmerged flushes pile up.
At 30 the engine halts writes until there are fewer. Without writes there is no flush, and so no further step.

## Fix

The store drives compaction itself (`store/src/objects/compaction.rs`), and the engine's thread only flushes. One thread takes steps for as long as any are due.
A writer that finds eight flushes unmerged takes steps too, and waits. If the strategy then finds no step, the whole tree is merged, so the wait always ends.

A compaction that fails now reports its own error. Before, it only poisoned the engine.

## What it cost

One more thread. Checkpoints wait for compaction once it is behind, so a world that is written faster than its disk can merge now gets `busy`.

## Tests

`checkpoints_go_on_while_a_world_of_small_objects_grows`, in `crates/store/tests/serving.rs`, has every size divided by 64. On the old store with those sizes,
checkpoint 126 never ended. `UNZONED_SHRINK=1` runs it at full size.

The first cases were run again, in a debug build with the data in memory. The store alone took 3,000 MB. Three nodes with `--memory 1GiB` took three million objects of 900 bytes: the first had at most 1.1 GiB of memory, and 2.9 GiB
on disk. They also took ten million of 100 bytes, with at most 944 MiB of memory, and 1.4 GiB on disk. The first case's four million were run later, on 06d371e, and passed with about 1.2 GiB of memory.

## Attempts to break it

Three cells were written at once, with deletions, erasures, snapshots and restarts, in trees with tables of 512 bytes to 8 KB. Loads and scans were compared with a model all the while. Fifteen seeds found no difference.
The simulated [power cuts](blobs-folder-not-synced.md) were also run on such a tree. Both reached the merge of the whole tree many times.

That merge had no test. `checkpoints_go_on_and_lose_nothing_when_only_merging_the_whole_tree_can_help`, in `serving.rs`, hangs without it. A node now logs a warning when it comes to that, since checkpoints wait, and the merge
needs room for a second copy of the objects. It did not come to that in the [run with real sizes](garbage-never-collected.md#attempts-to-break-it).
