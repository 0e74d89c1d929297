# farewell-in-one-entry: all of a closing cell's read copies were revoked in one entry

## How it showed

By reading, in a search for other cases of `crowded-slot`. A unit test then made an entry of 2.5 MB from 10,000 copies of objects with long names.
So about 260,000 would make one that fits no frame, and can never commit. That size was not run.

## Cause

Before a cell says farewell to one that is closing, it revokes every copy that this one holds. That loop never sealed its entry.

## Fix

It seals each entry that is full (`cell/src/leader/reshape/parting.rs`). A new leader revokes what is left, and the farewell still comes last.

## What it cost

Nothing.

## Tests

`the_copies_of_a_closing_cell_are_revoked_in_entries_of_the_usual_size` failed before the fix.

## Attempts to break it

It was only read, and nothing was found. Each entry holds whole revocations, and a leader that takes over between two of them still finds the line open. All of them are still made in one step of the leader.
