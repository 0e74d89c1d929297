# `kick-counts-the-cancelled`: `end_sessions` counts a session that an operator has cancelled

**Open.** Nothing is lost. It was found by the author of the fix of [kick-counts-the-departed](kick-counts-the-departed.md).

## How it shows

A session's `on_leave` is stuck, and an operator cancels the session. `end_sessions` goes on counting it, until the account is mended or erased.

## Cause

`$cancel` deletes the session and runs no hook. It cannot unlist it, since only the cell can read whose session that is.

## The cure to try

Have the host tell a session's account, and `$cancel` unlist it. That has not been built.

## Test

`known_bug_a_kick_counts_a_session_that_an_operator_has_cancelled`, in the test kit.
