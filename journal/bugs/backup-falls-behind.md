# backup-falls-behind: a backup could not keep up with a log of small entries

Fixed. Nothing was lost, and no backup was wrong. Since then a backup [follows no log at all](../195-cut-first-and-copy-later.md), so the code and the test below are gone.

## How it showed

Seed 206847416848: "the backup does not finish", with every cell healthy. A cell logged about 500 tiny entries a second, and the backup copied about 70.
The cut was ordered at entry 9,927, and 87 s later the copy had reached 6,702.

## Cause

A backup asks for more of a log at once if the last answer was large, and otherwise pauses. It measured the answer by the bytes that it wrote.
But a replica counts 128 more for each entry when it fills an answer. So a full answer of small entries looked like the end of the log.

The seed's answers held only four entries. With the usual settings, it takes entries that average under about 40 bytes, and more than 30,000 to 40,000 of them a second in one cell, or fewer with 100 cells or more.
That is calculated, and was not seen on real processes.

## Fix

The backup counts an answer as the replica does, in `backup/src/copy.rs`.

## What it cost

A backup now skips its pause after any answer of about 1,000 entries. `--mib-per-s` limits it as before. No format or protocol changed.

## Tests

`a_copy_keeps_up_with_a_busy_log_however_small_its_entries_are` follows a stand-in for a replica, with the usual settings and 60,000 entries a second.
Without the fix it is 83,749 entries behind after 3 s. The seed is in `failed-seeds.txt`, but the fix changes when a backup asks, so that run now takes another course. With the fix switched on only 18 s into the original run, both stuck backups were cut within 0.3 s, and the run passed.

## Attempts to break it

Another AI model read the fix, staged nothing, and found no new bug. An empty answer counts as nothing and is followed by the pause, so an idle log causes no busy loop.
With the usual settings, each answer that skips the pause has brought 128 KiB as a replica counts it, and only one query for a cell's log is out at a time.
The pace counts only the bytes written. So a backlog of tiny entries is fetched almost back to back, and what that costs a replica was not measured.
