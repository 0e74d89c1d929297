# A clock that was put right still left ticks frozen

**Partly fixed.** Found by an AI model that tested the system and had not written it, in the fix of [clock-blip-freezes-ticks](clock-blip-freezes-ticks.md).

## How it showed

A timer of 100 ms did not tick for 35 s after its clock was put right, and `stuck` showed nothing. Either it had been put off once while the clock was ahead, or the clock had gone ahead in six steps.

## Cause

An alarm's tries and its reach share a byte, so one that was put off no longer rang early. And a timer remembers only the four stretches that it skipped last.

## Fix

An alarm that has been tried, and yet is not due for over 30 s, rings early too. That costs nothing while clocks are right.

A replica notices when its wall clock jumps against the steady one (`cell/src/leader/clock_jumps.rs`). A timer marks the stretch that it skips for such a jump, and keeps up to 256 of those, where it keeps only four of any other sort.

These were considered, and not built.

- To keep the earliest stretch helps only a timer that has never met an outage, and only until the right clock reaches the second.
- To keep more of every sort would make timers larger under overload, when each run is late and skips a stretch.

## What it cost

Each jump that a timer meets adds 20 bytes to it, for good unless the clock comes back. Nothing changes while clocks are not stepped.

## What is left

Steps that no running node has seen: more than four restarts or failovers, each to a clock that is further ahead. Or a timer that has met over 256 jumps.

No fix is possible in a timer of bounded size. To the next node, such a step is just like an outage, of which a timer may meet any number. If it forgets a stretch, it cannot tell those times from ones for which it has run.
It must then wait through them, or risk running twice for one due time, which the guarantees forbid.

## Tests

`a_timer_that_was_put_off_under_a_wrong_clock_comes_back_when_that_is_put_right` failed before the fix. `a_timer_ticks_on_when_a_clock_that_went_ahead_in_six_steps_is_put_right` runs on a real node.
`known_bug_a_timer_comes_back_from_six_steps_that_no_node_has_seen` is expected to fail.

## Attempts to break it

An AI model that had not written the fix stepped the clock ahead 12 times under 24 timers of 500 ms, put it right, and let it pass through the same times again: twice on one node, and twice on three with kills and clocks that disagreed. No timer ran early, and in the three runs that told late runs apart none ran twice in a period. The longest waits were 2.5 s on one node and 8.5 s on three. In the one run that counted them, 6 to 9 of about 72 periods had no run stamped in them, which late runs at the jumps would explain. Forty timers stored by 298533c1 kept their rate through the upgrade, eight steps, a kill and the clock's return. It did not try a timer that had been put off.
