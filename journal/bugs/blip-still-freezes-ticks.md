# A clock that was put right still left ticks frozen

**Partly fixed.** Found by an AI model that tested the system and had not written it, in the fix of [clock-blip-freezes-ticks](clock-blip-freezes-ticks.md).

## How it showed

A timer of 100 ms did not tick for 35 s after its clock was put right, and `stuck` showed nothing. Either it had been put off once while the clock was ahead, or the clock had gone ahead in six steps.

## Cause

An alarm's tries and its reach share a byte, so one that was put off no longer rang early. And a timer remembers only the four stretches that it skipped last.

## Fix

An alarm that has been tried, and yet is not due for over 30 s, rings early too. That costs nothing while clocks are right.

## What is left

The steps. To keep the earliest stretch would help only a timer that has never met an outage, and to keep all has no bound. Nothing was built for it.

## Tests

`a_timer_that_was_put_off_under_a_wrong_clock_comes_back_when_that_is_put_right` failed before the fix. `known_bug_a_timer_comes_back_from_a_clock_that_went_ahead_in_six_steps` is expected to fail.
