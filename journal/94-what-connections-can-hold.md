# What connections can hold

A review made a node take 500 MiB with 2,000 unfinished frames and no login. Each connection had a limit, but nothing limited their sum.
We tried every stage at which a connection can stop, against one node with `--memory 256MiB`, two gateways and 27 MiB at rest.
Meanwhile a player logged in every 100 ms. It was a development build on a busy shared machine, one run each, and the same process made the attack and the logins, so the times are rough.

| attack | peak before, MiB | now | slowest login before, s | now |
|---|--:|--:|--:|--:|
| 2,000 strangers send 255 KB of a frame | 531 | 34 | 0.17 | 0.17 |
| the same, over TLS | 618 | 38 | 3.01 | 1.48 |
| 4,000 send 60 KB of an HTTP request | 297 | 30 | 0.12 | 0.11 |
| 4,000 send 48 KB of a TLS hello | 268 | 31 | 0.26 | 0.05 |
| 10,000 send 16 KB of a frame | 241 | 157 | 0.37 | 1.89 |
| 18,000 say nothing | 129 | 70 | 0.82 | 3.19 |
| 2,000 log in, and send 255 KB of a frame | 551 | 81 | 0.49 | 0.32 |

No login failed. The bound has a price: in a flood of small strangers, a login waits for a place.

## One stranger

It may send 16 KiB for its handshakes, and 16 KiB of frames. A limit on each frame would not do, since fragments, and pings whose answers are never read, hold memory too.
A client may send a large frame straight after its token, so nothing is read while a token is being checked. The deadlines could not be extended before either, and that now has a test.

## All strangers

| when every place is taken | |
|---|---|
| Refuse the newcomer, or have it wait for a deadline | Whoever holds the places locks players out |
| Evict the oldest at once, as the admin and peer ports do | A dead node's players come all at once, and would evict each other in mid-handshake |
| **The newcomer waits, and all who have had 2 s leave** | A slow honest client is sent away, but only while the node is crowded |

Only the last was built. Nobody keeps a list of the strangers: each greeter and gateway looks at one flag, and evicts its own.

## Players

A gateway used to add up unread output every 50 ms, against a fixed 256 MiB, and did not count input. It now counts the capacity of both buffers as they change, against a part of `--player-buffers`.
To disconnect the largest holder would hit a player who is in the middle of one large frame, so size is weighed by age, up to a second.

An account with signed tokens already had a limit of 16 connections, but was told only `unavailable`. It now gets `too_many_connections`. A `dev:` token still has
no limit, since its holder can be any account. The budget covers it all the same.

## What remains

The kernel's socket buffers are not counted. Nor is an idle connection, which only `--max-connections` limits. Strangers count against that and against the open files, so a node with fewer
of either than `--max-strangers` can still be filled by them.
