# falsely-unsettled: a task that always names the same objects was rejected as `unsettled`

## How it showed

A task that found 900 objects one by one was rejected when a node was paused for a second, and one of 255 when another cell elected a leader. With no fault, a task
that read 200 objects and then wrote each was rejected too, if other cells had copies of them. `unsettled` is final, and blames the handler.

## Cause

An attempt counted as futile unless it touched more objects than any before it, and 100 of those ended the task.

- A task that stalls lets go of all that it has. Every step back to its old record was then futile.
- To write what had only been read touches no more objects, though each write may need a wait.

The first also held for a task whose objects changed under it, so that it had to walk a long way again.

## Fix

In `Job::revise_needs`, an attempt is futile only if it got no further than the one just before it, and a write counts as one step more than a read. So one step back counts once.
Only a new record clears the count, so a handler that asks for other objects each time is still caught.

## What it cost

A handler that really never settles, and asks for a varying number of objects, takes more attempts to catch, or meets its deadline first and is `unavailable`.

## Tests

`a_long_task_is_not_unsettled_because_another_cell_elected_a_leader` in the simulator, and the first two tests in `job.rs`, failed without the fix.

The review's cases on three real nodes were run again, once each, and pass: 900 objects through nine pauses, 200 members, and 300 as a scheduled task.

## Attempts to break it

On three real nodes, a handler asked for new objects in each attempt, one more each time, and began again after 3, 30, 300 or 1,000. Each got a final answer: `unsettled` after 0.9 s,
and `unavailable` after 6, 6 and 12 s. So such a handler is stopped, but not always named as the cause. The review's cases were run again, unchanged, and pass.
