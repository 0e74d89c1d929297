# clock-blip-freezes-ticks: a clock that is ahead for a moment stops `tick_every` timers

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

One node's clock was an hour ahead for one second. A timer of 100 ms then did not tick for the 40 s that it was watched, even after a restart of all nodes. By the code, it waits for the whole hour.
`status`, `stuck` and the metric of late timers showed nothing.

## Cause

`Timer::next` stored the next time by the wrong clock, and the ringer's `bring_forward` never went before a stored time.

## Fix

An alarm may have a *reach*: how far ahead it can rightly be. One that is further ahead rings early (`cell/src/leader/tasks/ringer.rs`). That runs nothing, and only lets its object set a sooner alarm.
The reach is in the books, in the upper half of the byte that counts an alarm's tries. So it outlasts a failover, and no layout changed. A sheet of alarms has one too.

The timer remembers up to four stretches of due times that it has skipped, and goes back to the first such time that is still to come (`api/src/periods.rs`). Later it passes over those that ran by the wrong clock.

The first idea was to pull it back to the next multiple of its period. After a clock that was wrongly put back, it would then run twice for one due time, with the same dice.

## What it cost

A timer that has once skipped two seconds or more is up to about 80 bytes larger. A clock that stayed ahead for a minute has used up that minute's ticks, so the timer pauses when the right clock gets there.
A timer that is set by a wrong clock is still first due by that clock, and one that an earlier build has put ahead still waits. An alarm lost its reach when its cell retired: see [drain-freezes-ticks](drain-freezes-ticks.md).

## Tests

`a_timer_ticks_on_when_a_clock_that_was_ahead_is_put_right_with_or_without_a_restart`, in `crates/node/tests/process/clocks.rs`, fails without the fix. The case that first showed it no longer does.

`more_timers_than_the_books_hold_all_come_back_when_the_clock_is_put_right` failed with the first form of the fix: 115 timers of 500 still waited after 50 s. An alarm that is about to ring early now stays in the books.

## Attempts to break it

An AI model that had not written the fix tried. It combined a blip with a kill, a pause, a restart, a cut and a correction in two steps, and ran 1,500 timers through one blip: all ticked on. Through 86 random jumps and 9 kills, no two of a timer's runs had the same dice, in 3,129 runs, but 8 of those 12 timers then stood still. Through 50 more jumps and 8 kills, 12,000 single timers each ran once, and ten of `schedule_every` kept exact counts. It found two ways in which a timer still freezes, each in three runs of three: it is put off once while the clock is ahead, or the clock goes ahead in six steps (`blip-still-freezes-ticks`).
