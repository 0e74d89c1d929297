# recording-keeps-the-task-that-never-ran: a trace lacked a task that had committed

## How it showed

An AI model that tested the system and had not written it found this. A session was taken over while its old connection sent a task. The new connection's own task took that number, and committed. At most 1 of 9 such tasks was in the trace, and `record` said that nothing was lost.

## Cause

Any two tasks of one session and number were taken for copies. So `$expired` could also take the place of the task that it stands for.

## Fix

Tasks of one number are copies only if their names, arguments and ids agree, or if one only fetches an answer or gives the task up. Otherwise both are written. The recorder keeps a hash of each written task until its session has acknowledged it.

## What it cost

A recorded task carries its session's `ack` to the recorder, so `record` must be of the same release as the nodes. The trace's format is unchanged. It also has the task that never ran, since that was admitted.

## Tests

`a_task_that_takes_the_number_of_one_that_never_ran_is_recorded_too_and_once` and `what_is_sent_in_place_of_an_expired_task_is_a_copy_of_it` failed without the fix. On real nodes the trace has 9 of 9.

## Attempts to break it

An AI model that had not written the fix tried. It had eight sessions each connect 40 times at random nodes, and send eight tasks each time without waiting, so that numbers were used again. Of 2,560 tasks, 1,298 committed. The trace had all 2,560, each once.
