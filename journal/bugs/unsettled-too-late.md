# `unsettled-too-late`: on a slow machine, a task that never settles was `unavailable`

## How it showed

The two tests of `testing/cluster/tests/cluster/names.rs` for tasks that never settle failed on a machine with a load of 200. The player was told to try again later, and the operator that an object could not be reached.

## Cause

A task was `unsettled` after 100 futile attempts, and `unavailable` after 5 s. Each attempt waits for a loan or a read. So if that took over 50 ms, the deadline came first, and hid the handler's bug.

## Fix

After two futile attempts, the cell makes one attempt twice, with nothing in between. If the two ask for different objects, the handler is to blame, and at its deadline the task is `unsettled`. A new best forgets that.

A lower count would have blamed sound tasks whose objects change under them. To put off the deadline would have blocked the session for 100 slow attempts.

## What it cost

One more attempt for a task that has made two in vain. A handler that asks in a random order, as from a `HashSet`, and is still finding its objects at its deadline, is `unsettled` where it was `unavailable`.

## Tests

`a_task_that_never_settles_is_named_as_the_cause_however_slow_its_attempts_are`, in the simulator, failed before the fix. The two tests that showed it are unchanged. They were not run again at a load of 200.

## Attempts to break it

A sound task that reads the same 16 objects in any order was `unsettled` when a disk hung under one of them: `a_sound_task_that_asks_in_any_order_is_not_blamed_for_an_object_that_does_not_come` failed. Now the handler is
not blamed if the task has spent the second half of its time on a single wait. Reading found no way for a bad task to hang, since it can be blamed only once, and is then rejected at its next attempt.

A task that needs a cell which has been silent for 1.5 s is still `unavailable`, as any is.
