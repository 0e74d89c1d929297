# three-accounts-bar-a-task: three players could take a task from everybody

## How it showed

In a review of 4caf4877, three accounts each made one call run away, and a fourth was refused the task for ten minutes. Any task whose cost follows an argument is open to that.

## Cause

Offences by three accounts were taken to mean that the handler loops for everybody.

## Fix

Ten accounts cost nobody else anything. Each further one [pauses the task, for longer each time](../147-runaways-take-nothing-from-others.md).

## What it cost

A handler that loops for everybody causes eleven failovers before its first pause, where it caused three. Somebody with twenty accounts can still have the task refused a quarter of the time.

## Tests

`ten_accounts_that_run_away_with_a_task_take_it_from_nobody_else` and `a_handler_that_loops_for_everybody_is_soon_paused_and_the_world_goes_on`, on real nodes, and whole days of offences in `crates/node/src/runaway/bans.rs`.

## Attempts to break it

A model that wrote none of the cure made these, with [the independent check](../170-the-check-after-the-cures.md).
With 18 vandals, `runaway_timers` had the task paused for everybody. The others' timers ran exactly once, and so did their hooks in `runaway_hooks`.
