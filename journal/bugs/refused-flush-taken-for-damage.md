# A start on a full disk could set sound data aside

## How it showed

A review of fc20509 suspected it from reading. We staged it: a start has erasures to finish, which fill a memtable, and the system refuses the flush. The store moved all of its data to `damaged/`, and started empty.
Disks fill up together, so that could have struck every replica.

## Cause

When its own thread fails, `fjall` says only that it is poisoned. That counted as a failure of unknown cause, and during a start any such failure counted as damage.

## Fix

The engine's thread [now only flushes](store-halts-at-2gb.md), which reads nothing from the disk. So a poisoned engine always means that the system refused a write. The start fails, says so, and leaves the data where it is.

## What it cost

Nothing.

## Tests

`a_flush_that_the_system_refuses_during_a_start_is_not_taken_for_damage`, in `crates/store/src/engines.rs`, failed on the old store. It blocks the flush with a folder in the place of a file, and not with a full disk.

## Attempts to break it

A compaction's errors are now judged one by one, so we tried to make a refusal pass for damage there. A store with tables of 8 KB ran into a full file system 300 times, and was starved of file descriptors 300 times, at random moments.
Each time it was started again before the want had ended, and once more after. Nothing was called damaged, and no acknowledged write was lost.
