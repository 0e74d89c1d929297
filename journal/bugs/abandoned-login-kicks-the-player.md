# `abandoned-login-kicks-the-player`: a login that its client had given up ended the session that came after it

Found by an AI model that tested the system and had not written it.

## How it showed

A game let the newest login win, by `end_sessions` in `on_login`. A player's link stalled for 3 s just as it sent `open`. After 2 s the client logged in at the next node, and played. Then the first `open` arrived, its `on_login` ended the live session, and the client ended for good as `refused`. Plain loss of packets showed it too.

## Cause

Resumes are numbered, so a late one changes nothing. An `open` had no order, and each one logged a session in. A client could not tell whether one that it had given up would.

## Fix

In a game with hooks, a gateway already made a session first and logged it in by a second request. Now the client stands between the two: it is told the name by `made`, and answers `confirm`. An `open` that it has given up is never confirmed, so it makes a session that runs no hook and expires. After `made` the client resumes that very session, and opens another only once it is gone. So a late `confirm` meets the rule for late resumes, and `on_login` runs once.
All three clients do this. They ask for it by `confirms` in `open`, which older nodes ignore. Nothing that nodes store or send each other has changed.

A session that has yet to log in, or was refused, was kept for `drop_after`, which may be 1 s. It is now kept for at least 10 s, or a slow link could never have confirmed it.

The first idea was not built: each `open` would carry a random id of its client and the number of the try, and the account's list of sessions would refuse a lower number. That helps only games that track accounts, though one that stores the name of its newest session has the same bug. It also forgets the number when the later session ends.

A client that does not ask, such as one of 298533c1, is as exposed as before. A node cannot tell its late `open` from another device's.

## What it cost

A login in a game with hooks takes one more round trip to the client. A client whose new session's cell fails just after `made` waits for that cell, where it used to open a session in another.

## Test

`on_login_runs_once_for_a_client_whichever_step_of_its_login_comes_late` holds back the `open` or the `confirm` of the Rust client on its way to a real node, and fails without the fix. The transcripts about a confirmed session hold all three clients to their part, and three of the gateway hold it to its own.

## Attempts to break it

An AI model that had not written the fix ran 992 logins of the TypeScript, C# and Rust clients through a relay that cut, stalled or delayed each step, half of them while nodes were killed and paused, and some with a refusing or heavy `on_login`. Every admitted player played on, with one `on_login` and its hooks in order, and every banned one was refused. Tasks sent before `opened` waited for it, and all three clients worked with nodes of 298533c1, as that release's did with the new nodes. It found two new faults, both during a rollout: `put-off-login-sticks-to-its-cell` and `made-then-opened-ends-the-client`.
