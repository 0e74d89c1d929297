# `timers-unsettle-a-sound-task`: a sound task was rejected for good, and its handler blamed

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

A task read a counter, and used the object with that number. While 20,000 timers that were due together added to the counter, three in four such tasks were rejected as `unsettled`.

## Cause

[An earlier fix](numbered-objects-starve.md) excused attempts that others had spoilt, but it guessed at that: an attempt counted as spoilt if a writer was *waiting* for one of its objects. These timers are older than the task, so its reservation does not hold them back, and they never wait.

## Fix

The guess is gone. Once a task is known to ask for the same objects in the same state, the leader keeps a digest of each object that its last attempt used. The next attempt was spoilt if one of those differs.

The simpler rule, never to blame such a task, failed. A handler that names an object after the machine's clock asks for the same twice in a row, and should still be told that it is `unsettled`.

## What it cost

A hash of each object for each attempt, but only from a task's third vain attempt on. The task still loses to the timers until they are done, and after 5 s gets `unavailable`, which may be tried again. That wait is another bug, `piled-timers-starve-a-task`.

## Tests

`a_task_is_not_unsettled_by_older_writers_of_its_counter_that_never_wait` failed before. `a_task_that_takes_a_name_from_a_slow_clock_of_its_own_is_unsettled` guards the other side.
