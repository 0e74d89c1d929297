# `put-off-login-sticks-to-its-cell`: in a rollout, logins kept going to the one node that could not run them

Found by an AI model that tested the system and had not written it, in the fix of [abandoned-login-kicks-the-player](abandoned-login-kicks-the-player.md).

## How it showed

`on_login` was `outdated` on one node of three, which players tried first. Of 12 connects, 10 failed after 30 s. Clients of 298533c1 all got in.

## Cause

A client that has confirmed a session resumes it until it is gone. So every try ran in the same cell, for as long as `drop_after`. Before, each try had a session of its own.

## Fix

A session whose login is put off expires 2 s later, and its gateway then tells a client that has confirmed it `unknown_session`. That client opens another, at its next node.
To delete it at once, as the tester proposed, would give a passing refusal no second try. Had the gateway still said `unavailable`, a client with two addresses would have learnt the truth at the good node, and opened at the bad one each time.

Ten of about 200 seeds with hooks then failed. The simulator's judge knew nothing of `made`, and demanded a whole grace period of a session that had never logged in, which the manual gives none. It now demands 2 s of such a session, or its grace period if that is shorter, and as before of any other.
If one had logged in unheard, the game's diary still shows an expiry that came too soon.

## What is left

A resting cell handed the new session back to the working one, so with packed placement logins could still fail: [put-off-login-still-times-out](put-off-login-still-times-out.md).

## What it cost

A login that is put off is tried for 2 s in one session, where it had 4 s.

## Test

`a_session_whose_login_is_put_off_is_given_up_after_two_seconds_however_often_it_is_tried` and `with_hooks_a_client_is_told_that_the_session_which_it_has_confirmed_is_gone` fail without the fix.

## Attempts to break it

An AI model that had not written the fix put off 1,464 logins of the three clients on three real nodes, for up to 9 s each, in three runs, two of them with kills and pauses. All got in, `on_login` committed once for each, and no session that had logged in expired early. With `on_login` outdated on one node and `--placement even`, 100 of 100 connects got in within about 2 s, with two addresses or three. With the default placement and the one working cell on that node, 243 of 300 still failed after 30 s, since resting cells hand every new session to that cell. Nodes and clients of 298533c1 fail there too (84 of 100).
