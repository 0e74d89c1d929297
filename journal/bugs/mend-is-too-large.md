# `mend-is-too-large`: `mend` stopped at accounts that had sent to many channels

Found by an AI model that tested the system and had not written it.

## How it showed

32 accounts had each sent to 1,000 channels. `export --kind @sent | mend` failed as `too_large` at every try, and mended no later line.

## Cause

The command gives a task 32 keys, and that mended the first 1,000 entries of each list itself, which is about 32 objects each.

The author of the fix went through the other kinds. Two more can be too much, 32 at a time: sessions, which are written whole and may have 2 MiB each, and accounts whose erasure has many sessions to end.

## Fix

The mender of `@sent` only sets its timer. And if a task is too large, the command sends its keys one at a time, whatever their kind. So does `track-ids`.

## What it cost

The lists are mended just after the command has ended, like outboxes.

## Test

`one_task_mends_32_accounts_that_have_each_sent_to_a_thousand_places` and, on a real node, `mend_gets_through_sessions_that_are_too_large_for_one_task_to_write`. Both fail without the fix. Our first try at the former passed without it: lists that are filled in order today have half as many leaves, so the test plants those of format 7. The case that first showed it was not run again.

## Attempts to break it

An AI model that had not written the fix reran the first case, in which 32 accounts of 298533c1 have each sent to 1,000 channels. `mend` succeeded twice in a row. It only read the fallback to single keys.
