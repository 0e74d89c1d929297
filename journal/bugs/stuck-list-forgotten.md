# stuck-list-forgotten: `cancel --task` missed a timer that `stuck` had just listed

## How it showed

`a_scheduled_task_that_never_settles_is_shown_through_a_restart_until_it_is_cancelled` failed once, on a crowded machine. Two timers were listed, and a moment later `cancel --task` cancelled one, and succeeded.

## Cause

The list was only in the leader's memory. After a restart the leads go back to their places, one at a time, and a new leader listed nothing until it had tried each timer again. The old leader meanwhile kept showing its
own list in `top stuck`, even after a cancellation. The failed run's logs were gone, so that a lead moved just then is inferred, and the simulator shows the effect.

## Fix

A leader that hands over sends its list to its successor, and forgets it.

After a crash or an election, or if that packet is lost, the list still fills again only as the tasks are tried, within 35 s. No timer is lost by that, and operations.md says so.

## What it cost

One new message between nodes, at a handover, if anything is stuck.

## Tests

`the_list_of_stuck_tasks_goes_with_the_lead` failed before the fix. The test that first showed it is unchanged.

## Attempts to break it

None yet.
