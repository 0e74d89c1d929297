# Deletions that were moved into the last level stayed there

## How it showed

A second AI model attacked the [ballast](garbage-never-collected.md#deletions-weighed-nothing) with short-lived objects whose names rise within one slot, as minted ones do.
With every size divided by 64, a world of 16 MB then had 120 MB of tables.

## Cause

Only a merge into the last level ends a deletion. A table that meets nothing in the level below is moved there unmerged, with its deletions and their ballast. Rising names never come back to those keys.

## Fix

When no other compaction is due, the store looks for a table in the last level that is mostly deletions (`Compactor::next_stranded`). It writes ballast beside that table's first key, half of the table's size,
which sinks and forces the merge. Each table is named once while the store is open, and tiny ones never. No format has changed.

## What it cost

Such a load writes a quarter to a half more. This is the store alone, with objects of 5,000 bytes that are deleted at the next checkpoint, beside a world that stays. Each was run once:

| sizes | the world | tables before | tables after | written before | written after |
|---|--:|--:|--:|--:|--:|
| real | 320 MB | 903 MB | 601 MB | 33 GB | 42 GB |
| divided by 64 | 5 MB | 50 MB | 9 MB | 1.4 GB | 2.1 GB |
| the same, with flushes four times as large as a node's | 5 MB | 182 MB, and growing | 10 MB | 1.2 GB | 1.8 GB |
| divided by 64, and deleted 20 rounds later, which stranded nothing | 8 MB | 15 MB | 14 MB | 2.3 GB | 2.3 GB |

So **the small sizes overstate the bug.** At real sizes we saw nearly three times the world, and no growth without end.

## Tests

`short_lived_objects_with_rising_names_in_one_slot_leave_nothing_behind`, in `crates/store/tests/serving.rs`, allows three times the world, and took 7.6 times without the fix. With `UNZONED_SHRINK=4` it passes either way.

## Attempts to break it

These were made by an AI model that did not write the fix, and cover [empty-level-panics](empty-level-panics.md) too. None succeeded.

- **A lost value, or one that comes back.** A process with tables of 1 to 8 KB wrote, deleted and erased, and was killed 150 times. It was compared with a model after each start, and every 50 checkpoints.
  It met 3,360 stranded tables and 15 empty levels. By reading, no record can have a key of ballast: no name has the byte 0xff, and all other keys are shorter.
- **Power cuts and full disks.** The usual tests have tables of 8 MiB. So `failures.rs` was also run with tables of 2 KB, and met 1,242 stranded tables and one empty level.
- **Writing for ever on an idle disk.** Ballast can itself be stranded, but each round is smaller than the last. Compaction came to rest after each of many thousand checkpoints, also with names of 600 bytes.
  Given 543 stranded tables at once, it rested after 1,145 steps, and 92 MB had become 30.

**Limits.** The last of the ballast sinks only when more is written, so an idle store keeps some stranded tables: 100 of those 543. By reading, each start writes their ballast again.
