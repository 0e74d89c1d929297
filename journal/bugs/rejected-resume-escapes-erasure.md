# `rejected-resume-escapes-erasure`: an erasure missed a live session whose `on_resume` had rejected

Found by an AI model that tested the system and had not written it.

## How it showed

A game with hooks added `track_accounts`. An older session resumed, and `on_resume` rejected. `end_sessions` then said 0, the account's erasure ran to its end, and the player went on committing tasks as that account.

## Cause

The runtime kept the account's list of sessions inside the transaction of the game's hook. A rejection undid that, though the session took its step. [kick-counts-the-departed](kick-counts-the-departed.md) is the same fault in `on_leave`.

## Fix

After a verdict, the runtime's part runs by itself, in the same entry. `HookSet::sequel` says when, for the cell and the test kit alike.
A hook that rejects asks for the list before its verdict counts. Otherwise the two runs would wait for different objects, and might take turns for ever.

A session that was missed is listed when it next resumes, which the upgrade makes it do.

## What it cost

A rejecting `on_resume` or `on_leave` now waits for the account's list, as one that commits does.

## Tests

`an_erasure_ends_a_session_from_before_tracking_though_its_on_resume_has_rejected`, in the test kit, failed before the fix. `a_session_is_listed_and_unlisted_though_the_games_hooks_reject` covers the cell. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix tried. It was tried with 63 sessions from before tracking, and 63 from before any hook, on three nodes of which one was killed. The hooks contended for three objects and failed in six ways, among them a panic, and a rejection after a kick or an erasure of their own account. After the kicks and erasures no session could play, and none was stored.
