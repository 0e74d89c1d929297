# sound-session-ended: `cancel --end-sessions` ended sessions that were no longer stuck

## How it showed

An operator's `$cancel` deleted a session that was present and playing, and its `on_leave` never ran. The list of stuck tasks can be a minute old, so
`cancel --task '(hook)' --end-sessions` could do that to every session whose hook had just got through.

## Cause

The command came with the fix of [hooks-used-up](hooks-used-up.md), and deleted whatever session it was given.

## Fix

The cell rejects it unless the session is overdue: it is `Leaving`, or has outstayed `drop_after` or its grace period. A hook that runs starts that time afresh.

## What it cost

A session whose `on_drop` is stuck can be ended only after `drop_after`. One whose `on_resume` is stuck is left to expire.

## Tests

`an_operator_cannot_end_a_session_whose_hooks_have_all_run` failed without the fix.

## Attempts to break it

It was read, and its test was run. No new case was staged. The rule also holds where the operator's task runs in another cell, since that goes through the same runner.

Overdue is not quite stuck. A sound session is overdue from when its time runs out until its alarm rings, which is a moment, or the length of an outage. An operator who names it just then still ends it.
