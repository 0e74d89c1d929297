# Objects in files of our own

## The problem

At `peak` the store's threads took 22 to 27 µs of each task, over three replicas, and the log 11 more. The whole task should take 45.
A profile blamed moves: each logs 20 KB, which the tree then wrote to its journal, to a table, and again at each level. With those bulks in a
plain file, and nothing collected, the 27 fell to 7.7.

Placement that packs changes the question. One cell then runs 200,000 tasks a second and little moves, but each checkpoint has 300,000 dirty objects, and only one thread writes it.

## The roofline

For one replica, and a checkpoint of 1.2 million tasks, which have 3.3 million deltas to 320,000 objects:

| | cost | a task |
|---|---|--:|
| fetch a delta from the overlay, and join it to the others | two cache misses that can overlap, and about 0.1 µs of work | 0.4 µs |
| read a head and write the next, both in order | 250 bytes each way, at about 1 ns a byte with the kernel's cache | 0.15 µs |
| a bulk that has moved, written once | 380 bytes a task when cells are spread | 0.4 µs |

So 0.6 to 1 µs a replica. In bytes it is 70 a task for heads, and the moves once. A rebuild is bound by the disk, if values are read in the order in which they lie.

## The options

`crates/store/examples/peak.rs`, with 60,000 players, 1.2 GB of objects and three rounds, on a quiet machine of 32 cores (AMD EPYC). Each figure is one replica's
checkpoints, flushes and upkeep, in µs a task, for three runs. `packed` is one cell. `spread` is six, and one task in 54 moves a household.

| | `packed` | `spread` | bytes written a task, `spread` | seeding: times each byte is written | MB on disk for 1,238, `spread` |
|---|--:|--:|--:|--:|--:|
| `fjall`, all in its tables | 4.2, 4.8, 5.5 | 10.7, 11.3, 12.2 | 3,000 | 6 to 8 | 1,620 |
| `fjall`'s own separation of values | 4.3, 4.5, 4.7 | 7.2, 7.7, 7.8 | 930 | 2.3 | 2,600 |
| `fjall` for heads, and bulks in one file that is never collected | 4.1, 4.5, 4.7 | 4.9, 5.5, 5.6 | 470 | 1.05 | |
| **runs and segments of our own** | **1.6, 1.7, 2.3** | **2.0, 2.1, 2.4** | 490 | 1.04 | 1,880 |

The two trials are commit `13d869a7`. To save time, six runs of `fjall` shared the machine at once, but for its `packed` in the first row. Ours ran alone, which may flatter it.
Only the last row has [the prefetch](#two-smaller-changes).

**The engine's separation** still writes each value to the journal first, and had let the folder grow to 2.1 times the world after three rounds. That is [the old bug](bugs/garbage-never-collected.md).

**Segments under the tree** were the plan. They cure moves, and do nothing for a packed cell, whose cost is heads: a lookup, a journal, a skip list, a flush and a compaction for each.
A checkpoint took 4.4 to 5.7 s for what 200,000 tasks a second bring in 6 s. It would also have added a collector to the code that already worked around the engine.

**So the tree went too.** A checkpoint already is a sorted batch, and the log already is its journal. All that an engine adds beyond sorted files is what we do not need. We did not try `lsm-tree` alone,
with sorted tables loaded straight in. It would have kept the checks of its manifest and tables, the driving of its compaction and the padded deletions.
An index of all keys in memory would have been simpler still, at some 50 bytes for each object where this takes 2.

## What we built

Files are written once, under random names. A manifest names them, and is replaced after they are synced. Each cell has its own files.

- **A checkpoint is atomic,** and writes one run. It walks the older runs in step with its sorted keys, so it reads no block twice.
- **Garbage is counted, not guessed.** A checkpoint looks up every head that it replaces, so the manifest has each segment's live bytes exactly. A segment with none is deleted at once.
- **A collection is a checkpoint with no changes,** and takes the cell's turn as one does. So it cannot repoint a head while a delta is added to it. A merge of runs changes no head, and works out of turn.
- **The proof of the disk** names the manifest, and that names each file by a number that is never used again, and by its length. There is no older version of a file that could pass.
- If the upkeep falls behind, checkpoints do it themselves, so neither runs nor garbage grow without bound.
- There is no cache, and no file stays open. The kernel caches, and a load opens two files.

Receipts, the parsing of a journal, padded deletions, generations and their sweeps are gone. `fjall` stays only to [read format 6](151-format-6-comes-forward.md).

| the same runs | before | after |
|---|--:|--:|
| a checkpoint of `packed`, s | 4.4, 4.9, 5.7 | 1.8, 2.0, 2.6 |
| appends during checkpoints of `packed`: p99, ms | 4.0, 4.5, 4.6 | 1.5, 1.8, 1.8 |
| appends between them: p99, ms | 1.7, 2.2, 3.7 | 1.3, 1.7, 3.9 |
| a load, from the kernel's cache, µs | 24, 25, 33 | 18, 20, 22 |
| a rebuild from files that are not cached, MB/s | 107, 132, 136 | 408, 451, 544 |
| two million objects of 100 bytes: µs a task | 2.8, 3.1, 3.1 | 0.5, 0.5, 0.6 |
| their rebuild, MB/s | | 194, 200, 210 |

One run with 10.3 GB took 2.1 µs a task and 11.7 GB of disk, and was rebuilt at 219 MB/s, with both stores on one disk. In `spread`, which writes 190 MB a second beside 100 MB of log, the
appends' p99 was 5.3 to 5.6 ms during checkpoints and 4.0 to 5.2 between them.

## Two smaller changes

**The overlay's chains are walked side by side.** Half of the first version's time was two cache misses for each delta, one after the other. A checkpoint now touches the records of 64 keys
at once before it reads them. **That is half of the gain in `packed`, and the tree could have had it too.** On a busy machine, in turn, the tree took 5.4, 6.2 and 6.2 µs a task,
our files 2.9, 3.5 and 3.7 without it, and 1.6, 1.7 and 1.8 with it. So by subtraction the best of the other options would take about 3 in `packed` and 4 in `spread`, or twice what ours does.

**The log is not compressed.** For writes of 200 KB, its thread took 2,900 to 3,300 µs for each MB with LZ4, and 1,100 to 1,400 without. An append's median fell from 0.73 to 0.92 ms to 0.37 to 0.49. The log
grows by a sixth. At 171 bytes a task what is left is 0.2 µs a replica, and the cost of each sync. So `raft-engine` stays: a log of our own would save little, and need a migration.

## In a cluster

Three nodes and the load generator shared three busy cores, with 1,000 players of `peak` spread evenly and checkpoints after 4 MiB, in turn with 4caf4877. The threads for objects took 24, 26 and 28 µs a task
over all replicas before, and 6.5, 6.9 and 10.6 after. The log's took 44 to 71, and then 42 to 60: at 5,000 tasks a second that is all syncs. Every run passed its check and its audit.
The p99 was 29 ms, 82 ms and one run with refusals before, and 59, 87 and 136 ms after. The generator itself was up to 28 ms late, and the builds differ in much else, so those say little. We have no such comparison on a quiet machine.

## What it costs

- The indexes of runs are always in memory: about 2 bytes an object, and 1% of the heads.
- A folder may take one and a half times its objects, where the tree took 1.3 in this test. A merge of all runs needs their live size once more, while it lasts.
- A checkpoint takes five or six syncs, however small it is, and rewrites a manifest of 45 bytes for each 32 MB that the node holds.
- A scan reads all segments side by side, and relies on the kernel to read ahead in each. The disk that we measured on reads 8 MB ahead. The usual 128 KB may be slower.
- The code is ours, and new. It is about as long as what it replaces, and format 6 takes 350 lines more.

## Evidence

The tests of damage, kills, full disks and power cuts ran as they were, but for those that named `fjall`'s files. Those now run on [format 6](151-format-6-comes-forward.md), and have successors for the new files.
Of 1,500 trials of random damage, 1,080 were set aside at the start and 275 after a fault, 134 were unharmed, 11 gave an earlier state, and none was wrong. 4,161 power cuts and 200 kills lost nothing, and set nothing aside.

`power_cuts_find_each_sync_of_the_objects_that_is_left_out` plants five faults: the model of the disk ignores the syncs of bulks, heads, books, the manifest or the folder. We planted twelve more by hand, and each failed a test:

| planted | found by |
|---|---|
| Garbage is collected out of turn | `garbage_that_is_collected_beside_checkpoints_...` |
| A replaced bulk still counts as live | the same, and four more |
| A merge of the newer runs drops deletions | `a_deletion_outlives_a_merge_...` |
| A merge is put in after a snapshot or an erasure | `a_merge_does_not_bring_back_...` |
| A checkpoint merges runs that a merge has claimed | `a_merge_keeps_what_was_written_meanwhile_...` |
| Checkpoints never collect garbage | `checkpoints_keep_runs_and_garbage_within_bounds_...` |
| A manifest that failed is forgotten | `a_manifest_that_may_be_on_the_disk_...` |
| The folder is not synced before the manifest | `a_power_cut_loses_nothing_...` |
| A start does not compare lengths | `a_file_of_objects_that_is_missing_or_short_...` |
| A start deletes strays before it has checked the pairing | `an_old_manifest_beside_a_newer_log_...` |
| A record's checksum leaves out its file | `a_file_of_the_same_length_...` |
| The note is not told of a manifest | three tests in `lineage.rs` |
