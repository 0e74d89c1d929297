# `kick-counts-the-departed`: `end_sessions` counted sessions whose `on_leave` had rejected

Found by an AI model that tested the system and had not written it.

## How it showed

Three sessions logged out, and `on_leave` rejected each time. From then on, every call of `end_sessions` said that the account had three.

## Cause and fix

They are those of [rejected-resume-escapes-erasure](rejected-resume-escapes-erasure.md). `mend` clears the lists that are already wrong.

`end_sessions` does not look for the sessions itself, since it would then wait for one that is out of reach.
We first had its timers unlist a session that they found gone, and took that back. They would have held the account's name, and one that was stuck could have outlasted an erasure.

## Tests

`a_kick_does_not_count_a_session_whose_on_leave_has_rejected_or_panicked` failed before the fix. `mending_an_account_unlists_only_the_sessions_that_have_gone` covers the repair. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix tried. It was tried in 2 runs with 21 accounts whose `on_leave` committed or failed in one of six ways, with a node killed at the time of the logouts. All 28 counts of `end_sessions` were right, and all 42 were 0 afterwards. Of 50 more sessions, 30 left under a build without tracking, and `mend`, run twice, left the right two for each account.
