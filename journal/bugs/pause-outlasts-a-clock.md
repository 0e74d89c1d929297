# pause-outlasts-a-clock: a stuck timer waited for as long as a clock had once been ahead

**Fixed.** Nothing was lost.

## How it showed

In the simulator, in an attempt to break [retried-a-second-late](retried-a-second-late.md). Forty timers were stuck. Their leader's clock was ten minutes ahead for one second, and was put right.
Their cause was mended too, and 31 s later none had run. Pauses of at most 30 s are promised. Hooks are put off in the same way.

## Cause

A pause is stored as the time at which it ends. A clock that jumps ahead ends every pause, and the next ones are then written by that clock.

## Fix

In `leader/tasks/ringer.rs`. Once a second, and before it fills sheets, a leader looks for alarms that are put off by more than 30 s, and has them ring now.

An alarm on a sheet cannot be seen. So a sheet that holds alarms which were put off now counts as put off itself: it is due with the earliest of them, and rings when it used to. `stuck` still goes by when it rings.

**Why it is safe.** It only moves a ring forward, and never to before the alarm is due. An alarm may ring any number of times, since the timer decides whether anything happens. A sheet that is opened early only puts its alarms back in the books. No encoding changes.

## What it cost

A leader reads through its alarms in memory, at most 16,384, once a second. That was not timed.

## Tests

`stuck_timers_run_within_30_s_after_a_clock_that_was_ahead_has_been_put_right`. Without the fix none of 40 timers ran, and without the part about sheets, 12.

A scenario that is not kept had 900 stuck timers and 50 that were due later, with 16, 64 and 16,384 alarms in memory, and crashed the leader while its clock was ahead. All 900 ran within 30 s, none of the 50 ran early,
and no sheet was filled once they had run. The fix's author ran that.

## What it does not change

A timer that is set by a wrong clock is due by that clock, and may run late.

A pause with at most 30 s left when the clock goes back is not cut short. So that one pause can last up to a minute.

## Attempts to break it

An AI model that did not write the fix ran scenarios that are not kept, with four seeds each. 500 or 2,000 timers were stuck and 100 were due later, with 16, 256 and 16,384 alarms in memory.
The leader's clock was ten minutes ahead for 5 s, or ten times for half a second, or while the leader was replaced. Or it was 90 s or an hour behind, for a minute. The first case was also run with 25,000 stuck timers.

Nothing broke. The stuck timers had all run 31 s after their cause was mended, none of the later ones had, and in the end as many had run as were set. In the minute after a fault, tries and sheets were no more frequent than before it.
While the clock was an hour behind, the timers were not due by it, and were not tried.

A loop like the leader's, by itself, took 0.08 ms for 16,384 alarms. It reads no sheets. A million timers were not staged.
