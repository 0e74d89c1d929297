# note-races-with-a-twin: a store failed to open when a twin started at the same moment

## How it showed

`damage_before_the_last_write_is_not_taken_for_a_tear_and_destroys_nothing` failed in one of three runs of all tests. Its store said that a note
"must be removed, and cannot be: No such file or directory". The store's tests give all their stores one name, so they start as twins of each other.

## Cause

A start that finds its note in use removes it. If that failed, it looked whether a note was there, and if so gave up. But the removal also fails when a twin has just
removed the note, and by the time of the look that twin may have made a new one. fc20509 did the same. The new tests open more stores, and so met it.

## Fix

A note that was not there counts as removed. One that a twin makes afterwards is no different from one that it makes after a removal that succeeded.

## What it cost

Nothing.

## Tests

`a_proof_is_dropped_though_twins_keep_making_new_ones`, which failed without the fix.
