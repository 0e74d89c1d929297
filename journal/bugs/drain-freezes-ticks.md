# drain-freezes-ticks: draining a node whose clock was ahead stopped its ticks

**Fixed.** Found by an AI model that tested the system and had not written it, in the fix of [clock-blip-freezes-ticks](clock-blip-freezes-ticks.md).

## How it showed

One node's clock went an hour ahead, and the node was drained. Of 24 timers of 200 ms, 3 to 6 then did not tick in 35 s, though every clock that was left was right. Sessions' alarms were as late, and so `on_drop` was.

## Cause

An alarm rings early only if it has a reach. A cell that retires hands its alarms over without theirs. The author of the fix found that a restore left them out too.

## Fix

The heir gives every alarm that it inherits the shortest reach. So each rings early, and its timer or session decides whether to come back. A restore works the reach out from the object.

To send the reaches along would have taken a new kind of letter and of log record. It was not built.

## What it cost

An inherited alarm that is rightly far ahead rings early once for each doubling of its reach, which is about a dozen times for a day. That runs no handler. An alarm that an earlier build has inherited still waits.

It does not cure [what is left of blip-still-freezes-ticks](blip-still-freezes-ticks.md#what-is-left). There the alarm does ring, but the timer has forgotten which times it has run for.

## Tests

These failed before the fix: `a_timer_ticks_on_when_the_cell_whose_clock_was_ahead_has_retired`, `a_silent_player_is_dropped_when_the_cell_whose_clock_was_ahead_has_retired`
and `a_timer_that_was_backed_up_under_a_clock_that_was_ahead_rings_early_once_it_is_restored`.

In the case that showed it, all 24 timers now tick.

## Attempts to break it

An AI model that had not written the fix reran the case that showed it once, and all 24 timers ticked. It tried nothing else.
