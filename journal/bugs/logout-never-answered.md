# logout-never-answered: a logout waited for as long as its hook was stuck

## How it showed

After the fix of [hooks-used-up](hooks-used-up.md), a player whose `on_leave` was barred never got an answer to `logout`. His client asked again and resumed without end.

## Cause

A session that was `Leaving` answered everything with `busy`, and its hook may have to wait for a release.

## Fix

Once `Leaving` has committed, a logout, a resume or a task gets the final error `refused`, with a message that says that the hook will run by itself.
Another account's resume gets `unknown_session`, as it does for any session.

It is not `logged_out`. That promises that `on_leave` has run, so that a new login comes after it, and the simulator checks as much.

## What it cost

`log_out` can fail, even if the hook runs a second later. No message is new, and older clients end their session on `refused` too.
The simulator allows that error only in a session that has sent `logout`.

## Tests

`a_logout_whose_hook_is_barred_is_told_so_and_its_session_stays_until_an_operator_ends_it` waited 90 s in vain without the fix. It replaces the test that demanded the wait.

## Attempts to break it

It was read, and its test was run. No new case was staged, and nothing was found. The `refused` waits for the entry that makes the session `Leaving`, and a later leader gives the same answer.
An answer that was lost before the logout cannot be fetched afterwards, as after any logout.
