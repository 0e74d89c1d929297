# sound-session-ended: `cancel --end-sessions` ended sessions that were no longer stuck

## How it showed

An operator's `$cancel` deleted a session that was present and playing, and its `on_leave` never ran. The list of stuck tasks can be a minute old, so
`cancel --task '(hook)' --end-sessions` could do that to every session whose hook had just got through.

## Cause

The command came with the fix of [hooks-used-up](hooks-used-up.md), and deleted whatever session it was given.

## Fix

The cell rejects it unless the session is `Leaving`, or is marked as stuck. Its alarm sets that mark when the runtime refuses the hook that is due, and any use of the session clears it.

## What it cost

A session whose `on_drop` is stuck can be ended only after `drop_after`. One whose `on_resume` is stuck is left to expire. A stored session may have one more byte.

## Tests

`an_operator_cannot_end_a_session_whose_hooks_have_all_run` failed without the fix. `an_operator_cannot_end_a_sound_session_that_is_overdue_before_its_alarm_has_rung` failed with its first form, and
`an_operator_can_end_a_session_whose_drop_or_expiry_has_been_refused` shows that the command still does its job.

## Attempts to break it

The fix at first asked only whether the session was overdue. But a sound one is too, until its alarm rings. The simulator showed it with a clock that was ahead in the operator's cell: a player who was
present lost his session. Hence the mark, which needs no clock.

A session stays marked between a release that mends its hook and its alarm's next ring. An operator who names it then still ends it, as he would have a moment earlier.

A second reading of the mark found nothing: every use clears it, and a resume that is refused does not. No new case was run.
