# `kick-counts-the-cancelled`: `end_sessions` counted a session that an operator had cancelled

Found by the author of the fix of [kick-counts-the-departed](kick-counts-the-departed.md).

## How it showed

A session's `on_leave` was stuck, and an operator cancelled the session. `end_sessions` went on counting it.

## Cause

`$cancel` deleted the session and ran no hook. It could not unlist it, since only the cell can read whose session that is.

## Fix

The host tells a session's account, and `$cancel` unlists it. `mend` clears the lists that are already wrong.

## What it cost

In a game that tracks accounts, cancelling a session needs its account's list to be within reach.

## Test

`a_kick_does_not_count_a_session_that_an_operator_has_cancelled` failed before the fix.

## Attempts to break it

An AI model that had not written the fix gave 30 accounts seven sessions each, on three nodes with even placement, in a game whose `on_leave` was stuck. It cancelled 120 sessions that had logged out and 30 that had been kicked, repeated 30 of the cancels, and killed a node during the cancels five times. Every kick counted exactly the sessions that were left, and no list remained once the hook was mended. Cancels of unknown names found nothing, and those of operators' live sessions were refused. It found no fault in that one run, and did not try `mend`.
