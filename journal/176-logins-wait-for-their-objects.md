# Logins wait for their objects

**The problem.** A packed cell fetches a player's objects at login. It opens 20,000 sessions a second or more, but takes in only 25,000 objects, and a player of Tidefall has four. So a crowd began to play long before its objects had come.
Its tasks then fetched them at three times the cost, and left a backlog that a nearly full cell needs a minute for.

| design | outcome |
|---|---|
| Delay the answer to a login | Not built. The gateway sends the login again after 250 ms, and each copy would make a session |
| Refuse logins, unseen by the player, while fetching is behind | Begun, and dropped. The gateways' growing pauses let them in by fits |
| **Queue them, one for each connection, for at most 2 s** | Chosen |

20,000 players on three nodes and twelve crowded cores:

| | told `busy` | p99 in the first five seconds, ms |
|---|--:|---|
| before | 51,670 | refused, refused, refused, 683, 24 |
| after | 0 | 51, 26, 40, 35, 28 |
| again | 0 | 50, 54, 28, 40, 33 |

**The wait has moved, and not gone.** The load generator starts its clock when the last player is in, and a crowd now gets in at about 6,000 players a second. Each waits at the door for a fraction of a second, and not in the game for several.
Sessions that are resumed after a restart fetch nothing ahead, and neither does a world that is spread.
