# alarm-starved-by-watches: a timer did not fire while watches kept a cell full

## How it showed

Seed 500004449, once another change had shifted its timing: "no progress: the timer of alarm-1740 does not fire", two minutes after the last fault.

## Cause

The alarm was in one cell and its timer in another, so it was passed on, and had to be admitted like a player's request. That cell had one place,
and watches that asked to be renewed took it nearly all the time. One more place was kept for tasks, but not for alarms. Each refusal put the alarm
off for up to 30 s. With the default of 4,096 places, it takes as many waiting watches.

## Fix

The extra place is for all work but watches (`Scheduler::refuses`), so resumes, drops and logouts have it too.

## What it cost

Nothing.

## Tests

`another_cells_alarm_has_a_place_in_a_cell_that_is_full_of_watches` failed before the fix. The seed is in `failed-seeds.txt`, and passes.

## Attempts to break it

It was only read, and new seeds with watchers and timers all passed. The one place is shared by all work but watches, so players' tasks can still fill it. An alarm is then put off, as under any overload.
