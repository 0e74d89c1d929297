# `put-off-login-still-times-out`: resting cells handed every login to the one node that could not run it

Found by an AI model that tested the system and had not written it, on 011b373f. It was what was left of [put-off-login-sticks-to-its-cell](put-off-login-sticks-to-its-cell.md). No answer was wrong, and nothing was lost.

## How it showed

`on_login` was `outdated` on one node of three, which led the only working cell. Connects failed after 30 s, though the clients also tried the other nodes. Of about 3,500 sessions, all but 24 were made at that one.

| real nodes | connects that failed |
|---|---|
| With the default `--placement packed`, in two runs | 134 and 109 of 150 |
| With `--placement even` | 0 of 100 |
| Packed, with nodes and clients of 298533c1, in two runs | 46 and 38 of 50 |

## Cause

A resting cell hands a new session to a working one (`Balance::take_newcomer`), and nothing tells it that logins are put off there. So the session that a client opens in place of one that was given up is made in the same cell, at whichever node it is opened.

## Fix

A cell that has put a login off says so in its `Load`, until a login succeeds there or 10 s have passed. Meanwhile resting cells make new sessions themselves, and no resume travels to that cell: its objects are borrowed.

The first attempt was to [report no room](../366-no-room-after-a-put-off-login.patch). Resting cells then made the sessions, but 21 of the test's 24 players still waited: each login went to the working cell as a visitor, and was put off there.
A cell that is merely full has no room either, and logins should still go to its hot objects. So it took a flag.

## What it costs, and what is left

A byte in each mail. Every 10 s some logins try that cell again, and lose about 2 s. A player who is connected to that node itself must still try another.
One whose own login is always put off can raise the flag, until the next login succeeds there. New players then start in resting cells, and are gathered later. It was not run on real nodes.

## Test

`players_log_in_at_the_nodes_that_can_run_the_hook_though_their_cells_rest`, in the simulator's scenarios, has the working cell's leader refuse hooks. Without the fix, 22 of 24 players who connect only to the other two nodes still wait after 30 s.
