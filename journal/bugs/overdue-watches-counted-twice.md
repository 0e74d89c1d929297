# overdue-watches-counted-twice: admission control let too many tasks gather during an outage

Fixed.

## How it showed

By reading the fix of [tasks-starved-by-watches](tasks-starved-by-watches.md), and then in a unit test. With one place, a silent cell, and a watch that had waited 60 ms for the disk, a job in that place left it open for another.

## Cause

While a cell is silent, a job that has waited 50 ms gives up its place. That was also applied to jobs that have none: a watch that needs no other cell, and a task that waits for an earlier one of its session.

## Fix

Only jobs with a place can be overdue (`Waiting::with_places`). A job that has just been woken is still left out twice until its turn, which is soon, and after which it is as overdue as before.

## What it cost

Nothing but the places that were given in error.

## Tests

`a_watch_that_is_overdue_during_an_outage_frees_no_place_that_it_never_took` failed before the fix.

## Attempts to break it

Another AI model compared `with_places` with the counts that `gathering` subtracts, and found no job left out that has a place. They staged no overload.
