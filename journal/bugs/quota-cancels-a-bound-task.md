# `quota-cancels-a-bound-task`: a player can still drop a losing roll

**Open.** A model that had not written the code found it on real processes, as it attacked the fix of [id-cancels-a-bound-task](id-cancels-a-bound-task.md).

## How it shows

A gamble's losses pay a fine into a cell that is down, so they are [bound](../740-a-draw-binds-its-task.md) and wait. The player sends each with an `id`, and then uses up the day's ids in another session. When the cell is back, every bound task is rejected as `over_quota`.
Forty sessions had 14 wins and 7 bound tasks, and the bank got nothing. Without the last step they had 9 wins and 12 bound tasks, and it got 12 fines.

## Cause

A bound task claims its id, but the id is charged to the quota only when the task finishes.

## What a cure must do

We have tried none. To exempt a bound task from the limit would not do: a player who is over the quota would then have only those outcomes run that wait.
The id should be charged when it is claimed, and a task that cannot pay for it should be refused before it draws. The quota of timers probably has the same hole. An operator's ids have no claim at all.

## Test

`known_bug_a_bound_task_runs_though_another_session_uses_up_the_days_ids` is expected to fail.
