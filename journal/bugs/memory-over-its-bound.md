# memory-over-its-bound: the log that a leader kept for a slow follower outgrew `--memory`

**Fixed.** Nothing was lost, but one slow node could use up the memory of the sound ones. The [independent check](../254-the-check-after-the-last-fixes.md) found it.

## How it showed

Beside a slow disk, leaders with a budget of 256 MiB took up to 790. [265](../265-the-log-kept-for-a-slow-follower.md) has the measurements.

## Cause

A snapshot is of use only if the log that follows it is still there. So a leader keeps as much log as the cell's size, and up to 1 GiB more. All of that was in memory, for each cell that it led.

## Fix

The disk had those entries too, and never read them. Now the leader lets go of their data at each checkpoint, down to `--retained-log`, and reads it back a megabyte at a time when the follower is ready for it (`replica/src/spill.rs`).
What it reads must match the log's digests. About 128 bytes of each entry stay in memory. With those, a checkpoint leaves at most four times `--checkpoint-after` and `--retained-log` together, or 8 MiB if that is more.

A start had the same fault: it read the whole log into memory. It now reads only 8 MiB from before the checkpoint.

A plain limit would have been shorter. But a large cell would then never be rebuilt under load.

A backup's bookmark keeps log in memory too. That was within the same bound already, and is unchanged.

## What it cost

The leader's disk reads what a follower is far behind by. A cell that logs more entries during one snapshot than that bound has room for must send another, which [has more](small-entries-outrun-every-snapshot.md).
After a restart, a leader sends a snapshot to a replica that is more than 8 MiB behind its checkpoint. Nothing that is stored has changed.

## Tests

`the_log_that_is_kept_for_a_slow_replica_takes_little_memory_and_reaches_it_whole`, in `replica/src/supply/tests.rs`, fails without the fix, with 20 MB where 0.8 are allowed.
Two tests in `store/tests/serving.rs` cover the reading back and the start.

On three real nodes with budgets of 256 MiB, one was rebuilt at 4 MiB/s for each cell, while a world of 840 MB grew by 720. The two leaders peaked at 674 and 680 MiB before the fix, and at 276 and 241 with it. Each is one run.

## Attempts to break it

An AI model that had not written the fix tried. It rebuilt or caught up a throttled node 47 times under load, with 35 kills, stops and pauses and 49 backups meanwhile. None of 39,000 commits was lost, every backup passed its check, and the two that were restored had their unchanging objects right. Through three more rebuilds, with up to 139 MB of log on its disk, a leader with a budget of 256 MiB peaked at 194. But with small limits on the log, a cell that logged over 65,536 entries during each snapshot was not rebuilt in ten minutes, in two runs of two, where one snapshot had been enough: small-entries-outrun-every-snapshot.
