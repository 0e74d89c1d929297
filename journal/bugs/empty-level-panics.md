# In a debug build, compaction panicked above an empty level

## How it showed

A second AI model found it while attacking the [ballast](garbage-never-collected.md#deletions-weighed-nothing). Compaction panics with `next level should be disjoint`. A release build has no such check.

## Cause

Moves, deletions and the dropping of an erased replica's tables can empty a level of the tree. When the level above it is full, the engine's strategy asserts that the empty one has exactly one run of tables.

## Fix

Before each step, a level that lies above an empty one is moved down whole (`Compactor::above_an_empty_level`).

## What it cost

One more manifest is written for each such move. No table is rewritten.

## Tests

`a_full_level_above_an_empty_one_is_compacted`, in `crates/store/src/objects/compaction.rs`, panics so without the fix.

## Attempts to break it

See [stranded-deletions](stranded-deletions.md#attempts-to-break-it). By reading, the move keeps the order of all versions of a key, and is one change of the manifest. Our own steps take turns.
The engine's thread only moves fresh flushes, into the first level that has tables or into the last if all others are empty, so it cannot fill the gap meanwhile.
