# `zombie-create`: after a `create` that missed, a handler saw a world that cannot exist

## How it showed

`found_clan(name, liege)` creates a clan and walks up its lieges. No serial order of tasks makes a circle. A player founded "elder" a second
time, under its own vassal. If "elder" was on disk or in another cell, the answer was `runaway` and not `already_exists`. Each call cost a
failover, and three barred the task for everybody. It needed no fault. A review of fc20509 found it.

## Cause

When `create` found that its key was elsewhere, it returned `Ok` and let the handler run on, to learn which other names it needed
([journal 92](../92-tasks-that-get-nowhere.md)). The work was thrown away, but the handler had been told something false, and a correct handler
may loop or abort on that.

## Fix

A `create` that misses fails like every other method, and the attempt is over. Nothing is pretended any more.

That makes one more kind of handler matter: one that catches errors and tries the next name, as in `while tx.create(..).is_err()`. After a miss
every method fails, so it would never end. The same was already true of loops over `read` or `exists`. An attempt that has been refused more than
1,024 times is now unwound, and the task starts again as after any miss.

## What it cost

A task that creates many named objects waits once for each name that is elsewhere, unless it calls `prefetch` first. A thousand took
6.6 s on three nodes in a debug build, where journal 92 measured 15 ms with the pretence. With `prefetch` it waits once, as before. The two handlers with which the tests create a thousand
objects now call it. Their limits are unchanged, and so are the tasks of the simulator's seeds. No encoding changed.

## Tests

In `crates/api/tests/handlers/attempts.rs`, both of which failed before the fix:

- `a_handler_is_never_told_that_a_name_is_free_before_that_is_known`
- `a_handler_that_keeps_trying_after_an_object_is_missing_is_stopped`

The first case now gives `already_exists` on real nodes, with the name on disk and with it in another cell.

## Wrong guesses

Ending the attempt at the next read, and pretending only for runs of `create`, keeps the speed. But a handler can loop over guards that it holds
already, or rely on a name that is always taken. No pretence is safe for every correct handler.

## Attempts to break it

The two tests that create a thousand objects were run as they had been, without `prefetch`. Both tasks commit, and both tests fail on their counts of attempts: 1,001 in the simulator, where 8 are allowed.
No safe runtime can pass them. To learn a handler's next name, it has to be run past a `create` whose answer is not yet known. They inject no fault, and measured just the pretence, so the change to them stands.
The old workload is kept, in `a_thousand_objects_that_are_not_prefetched_are_created_with_at_most_an_attempt_for_each`.

The collections, the tutorial and Tidefall's seeding create one name at a time, or look at the name first, so none of them relied on the pretence.
