# After a restore, a reader had events deleted unread

Found by an AI model that tested the system and had not written it.

## How it showed

A backup had ten events, and the reader had stored thirty. The restored world numbered 25 new ones from 11. The reader sent `done: 30`, as the manual says, and twenty were deleted unread.

## Cause

A stale `done` was refused only while it was beyond the part's end.

## Fix

A part skips its numbers at a restore, [as a channel does](restore-mutes-listeners.md). A `done` that lies in a skip moves no cursor, so the reader goes on from the cursor that the backup has.
We first meant to believe such a `done`, as being above all of the backup's events. But it may come from a world that was restored from an older backup, and never had them.

## What it cost

A reader gets again what it had read since the backup's cursor, under the old numbers. New numbers need 64 bits.

## Tests

`a_reader_that_was_ahead_of_the_backup_gets_all_of_the_restored_worlds_events` restores twice in a row, and fails without the start.

## Attempts to break it

An AI model that had not written the fix reports this. Where it found a fault, the mending of that has had no such attempt.

A tester kept one reader's cursors for all 16 parts through four restores, beginning with a backup of the previous release. All 2,000 events came, and the first case passed. But when a restored world's backup was restored twice within 71 minutes, 20 events of 25 were deleted unread, in 2 runs of 2. A standby whose nodes had started before an earlier restore refused the reader's cursor, in 2 of 2.
