# `put-off-login-still-times-out`: resting cells hand every login to the one node that cannot run it

**Open.** Found by an AI model that tested the system and had not written it, on 011b373f. It is what is left of [put-off-login-sticks-to-its-cell](put-off-login-sticks-to-its-cell.md). No answer was wrong, and nothing was lost.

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

One was tried, and is not enough: [a cell that has put a login off reports no room for 10 s](../366-no-room-after-a-put-off-login.patch). Resting cells then made the sessions themselves, but 21 of the test's 24 players still waited.
Each login went to the working cell all the same, as a visitor with its session, and was put off there.

So a login must also not travel to such a cell. That needs a flag of its own in `Load`: a cell that is merely full has no room either, and logins should still go to its hot objects.

## Test

`known_bug_players_log_in_at_the_nodes_that_can_run_the_hook_though_their_cells_rest`, in the simulator's scenarios, has the working cell's leader refuse hooks. Of 24 players who connect only to the other two nodes, 22 still wait after 30 s.
`players_log_in_at_the_nodes_that_can_run_the_hook_if_all_cells_work` is the same with even placement, and none waits.
