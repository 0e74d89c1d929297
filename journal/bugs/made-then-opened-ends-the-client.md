# `made-then-opened-ends-the-client`: while a game's first hook rolled out, new clients ended for good

Found by an AI model that tested the system and had not written it, in the fix of [abandoned-login-kicks-the-player](abandoned-login-kicks-the-player.md).

## How it showed

A commit took over 250 ms, so a gateway sent an `open` to a second cell. The client heard `made`, then `opened` with another session, and was told that its `confirm` was `malformed`. Of 45 clients, 29 ended.

## Cause

One cell had hooks and made a session. The other had none, and opened one. The gateway took any `Opened`, even after it had chosen a session.

## Fix

Once it has chosen one, it ignores the others. They expire, as spare sessions always have.

## What it cost

Nothing.

## Test

`a_session_that_has_been_made_is_not_replaced_by_one_that_a_build_without_hooks_has_opened` fails without the fix.

## Attempts to break it

An AI model that had not written the fix reran the case on three real nodes with the three clients: 33 of 45 ended without the fix, and none of 90 with it. It then varied which nodes had the hook, which node the players used, and the placement. In those five runs none of 225 clients ended, and each could run a task. It did not count the hooks in these runs, or check that the spare sessions expire.
