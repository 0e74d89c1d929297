# Hooks are steps of the session

A hook must run once for each event, in order with the session's tasks, whichever node dies. A session is already an object that
each of its tasks writes, so a hook writes it too: the session's presence changes in the same entry as the hook's own writes. No new
protocol was needed between cells. Three things did not follow from that.

## An `open` makes several sessions

A gateway resends `open` to another cell when one is slow, and each copy makes a session. That was harmless, but `on_login` would have
run for each.

| option | why not |
|---|---|
| Let the gateway name the session, so that all copies meet at one home | A dead home would stop the login, and new sessions would no longer start next to their gateway. |
| Run `on_login` with the first task | The client would hear `opened`, and only then be refused. |
| **Make the session, then resume it** | One more commit for each login, in games with hooks only. |

The gateway takes the first session that is made, and its resume runs `on_login`. The others expire, and the game never hears of them.
A refusal is stored, or a second copy of the resume could be let in after the first had been turned away.

## A dead gateway says nothing

A lease for each gateway would be one heartbeat instead of one for each player. But its end must then find the gateway's sessions,
which migrate between cells, and that needs an index that every login and move keeps up. Each session had an alarm and a keep-alive
already, for its expiry, so we only shortened them. A player who is sending tasks needs no keep-alive at all. We have not measured
what the alarms cost with a large crowd.

A gateway that sees a close says so at once, and gives up after 4 s. That is only a hint: the alarm is the guarantee.

## A drop may be wrong

A gateway that was only slow still holds the connection. To bring the session back quietly with its next task would have been a second
way into `on_resume`. Instead a drop raises the epoch, as a resume does. The connection gets `unavailable`, and the client resumes as it
always has. For the same reason a resume of a present session runs `on_drop` first: games see drop and resume strictly by turns.

## Evidence

Seeds 1,000,000,000 to 1,000,002,999 passed, with 47,935 drops (7,098 of them by silence), 41,729 resumes, 56,057 logouts and 7,652
refused logins. They found no bug. Without the raised epoch (`--plant task-after-drop`), 6 of 200 seeds fail.

## Judging the end of a session

At first the simulator excused every `unknown_session` in a game with hooks. Now it is held against the grace period. We tried that on a runtime that
gave only half of the period, and none of 200 runs noticed: a client seldom comes back in the other half. So the hooks also note their times in the
diary, which covers the sessions that nobody comes back to. Then 48 of 200 failed.
