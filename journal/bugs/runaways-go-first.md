# runaways-go-first: after a restart, three runaways had a task barred again before its sound timers ran

## How it showed

Three accounts' timers ran away, so a fourth account's was stuck. A restart lifts the bans. But the three rang first, ran away again, and the fourth waited for another ten minutes.

## Cause

Since the fix of [timers-used-up](timers-used-up.md) they stay pending, and nothing remembered which they were.

## Fix

A node notes each timer or hook that it refuses for having run away itself, in the file `breadcrumbs/deaths`. The next process of the same build refuses those for its first minute.
Every stuck timer is tried within 30 s.

## What it cost

A timer that was wrongly convicted runs up to a minute later after the restart. One that really loops still runs away once after each restart. Only a node that has refused the call knows of it.

## Tests

`after_a_restart_a_sound_timer_goes_before_those_that_had_its_task_barred` saw three runaways without the fix.

## Attempts to break it

A real node was killed twice, 8 s apart. After the first start the sound timer ran, and nothing ran away. **After the second, all three ran away at once.** A start emptied the list, and a call that was only
held back was not noted again.

A call now stays on the list until it has run to its end, or another build runs. `a_runaway_is_held_back_after_two_quick_restarts` failed before. That was [too long](held-back-for-ever.md).
