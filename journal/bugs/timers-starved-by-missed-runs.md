# timers-starved-by-missed-runs: a task with no delay waited 23 s, and all looked healthy

## How it showed

After 62 s of downtime, 5,000 periodic timers made up their runs for about 40 s. An unrelated task with no delay waited 23 s behind them.
In another run, too many ticks made one 17.6 s late, while `status` said `ok`.

## Cause

Alarms rang in the order in which they were due. Each run that was made up set the next, which was due long ago too, and so went ahead of everything recent. Nothing measured lateness.

## Fix

A run that is due already rings from now, behind all else that is due. `tick_every` skips such runs altogether. Each second a leader notes how long its most overdue alarm has been due, for `status`, a metric and an alert.

## Tests

`runs_that_are_made_up_do_not_keep_another_timer_waiting_and_are_reported_late`.
