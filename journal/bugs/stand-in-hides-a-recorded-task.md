# `stand-in-hides-a-recorded-task`: a trace lacked a task whose number `$expired` had had

Found by an AI model that tested the system and had not written it, in the fix of [recording-keeps-the-task-that-never-ran](recording-keeps-the-task-that-never-ran.md).

## How it showed

A node admitted `$expired` for a task, and was cut off before it ran. Another device took the session over, and committed its own task under that number. The trace lacked it, and `record` said that nothing was lost.

## Cause

`$expired`, and a task that is only sent for its answer, counted as copies of any task with their number. That is right while they wait, since the task then takes their place. Once they were written, the task was dropped.

## Fix

What has been written counts as a copy only of the very same task.

The first version remembered nothing of a task that was written as sent for its answer, so its original was written again. The simulator caught that, in ten of 3,438 new seeds and in a kept one.

## What it cost

If a task reaches the recorder seconds after its own `$expired`, the trace has both.

## Test

`a_task_is_recorded_though_a_stand_in_has_had_its_number` failed before the fix.

## Attempts to break it

An AI model that had not written the fix reran the first case twice, and the task was in the trace. It then had four stand-ins and two tasks that never ran use six numbers, and sent six other tasks under those, three times each, through two nodes. Each was in the trace exactly once.
