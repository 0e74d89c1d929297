# Instruments for a spread world

Twelve servers committed less when they were offered more, behind one slow host. Nothing here could show that: `cells --waits` had equal hosts and a wrong commit,
the load tool could only start everybody at once, and times on a shared machine differ more from run to run than most changes move them.

## The benchmark's commit

Each cell was a lone replica, whose write took 3 ms to stand for a round trip and a sync. A replica has one write under way at a time, so under load a commit took up to 6 ms. In a real cell only the sync is serial.

| option | |
|---|---|
| A lag in the leader, between a commit and the release of what waited for it | A dozen lines, and the first trials used it. But it is a hook in the runtime that only a benchmark sets, in code that is about to change |
| Delay what a leader sends | Not built. It would delay hints, which wait for no commit, and the limit on entries in flight would never bind |
| **Two real followers, whose work takes no virtual time** | No hook. Appends and their answers count among the packets, and the leader pays for Raft |

Followers share the log's memory with the leader, keep no objects, and are polled only when something comes, so a paused leader is never deposed. A test holds that a commit takes one round trip and one sync, to within 0.8 ms.
Packets between hosts now arrive to the microsecond. Rounding each hop up to the 0.5 ms step would have made a round trip of 2 ms into about 2.5.
With 8 cells and a round trip of 4 ms, the p99 was 31 ms and 26% waited, four seconds after the start. The trials with the hook had 35 ms and 24%, at twice the load and later in the run.

## Counted time

`--counted` charges a leader's thread from [a table](../bench/cells/src/costs.rs). Its figures are rounded from timers in real leaders of 92b0118b, built without LTO: 20 µs for a local task, 14 of them in the attempt,
7 to decide where a task that lacks an object goes, 11 to set out on a visit, and 7 for a letter. A household's move is about 16 letters, which gives the 110 µs that was measured. The costs of a turn, a packet and a hint are guesses.
The same flags and seed print the same output, byte for byte. The clients' pauses had to be seeded for that.

| one run each, on a busy machine | measured: µs a task | counted | measured: p99, ms | counted |
|---|--:|--:|--:|--:|
| `peak`, 6 cells, 60,000 a second | 30.6 | 34.8 | 20 | 20 |
| `matches` | 19.4 | 29.5 | 35 | 37 |
| `guilds` | 7.4 | 23.9 | 14 | 14 |
| `city` | 10.0 | 26.1 | 15 | 15 |
| `meadow` | 19.6 | 25.6 | 19 | 19 |
| `boss` | 37.4 | 43.3 | 1,370 | overloaded |
| `peak`, one cell 4 times slower | 47.3 | 45.7 | 1,181 | 25 |
| 8 times slower | 63.1 | 59.8 | overloaded | overloaded |

In every row the two agree on crossings to within half a point, or one for `boss`. But know its limits:

- Every handler costs what Tidefall's do, so the small games look up to three times dearer than they are.
- **The two tip over at different loads,** in either direction, as the `boss` row and the next show. Judge a cure well past the edge, and repeat it measured.
- It cannot see work that has become cheaper, only work that is no longer done.

I first charged a visit 12 µs more at its host, for decoding. The players in a `boss` storm then got 39,000 answers a second, against 51,000 measured, so that went.

## Counts for each commit

Most had counters. The new ones are `mails_sent`, `wants_repeated` and `recalls_repeated`. A repeat is what a timer sends again, and not a second want for an older task.
One table in the load tool makes the figures, for its report and for `cells`. With an older server, what it does not count is `null`, and not zero.
The simulator draws its traps' baits from the list of counters, so a new counter would have changed what old seeds do. These three are left out of the draw.

## A ramp

A player's tasks are dropped until its moment, and it is nobody's neighbour until it has sailed. Otherwise the first players would mostly strike offline ships, which rest at their homes, and nearly every task would cross.
Even so, the first players are alone in their sectors: in a ramp of 8 s, 87% of the first second's tasks waited, and 37% of the eighth's. But the p99 never passed 38 ms, where a cold start had 1,228 ms and refused 4,798 tasks.
A player logs in a second before it begins, so that the first seconds do not time logins. Without a ramp, the traces of ten scenarios are byte for byte those of 92b0118b.

## A slow node

`fault.py slow` stops and continues a node every 4 ms. Sleeps are late on a busy machine, so it keeps an account, and prints the share that the node really had: 50% in a trial on a busy machine.
Two other ways were not tried. A cgroup's quota needs root, and throttles only a node that uses it up. A busy neighbour on the same cores takes a share that depends on the number of threads.

## What stayed warm in a restart

Three things did. `run` reads the whole world for its audit before anybody plays, which filled the leaders' caches. The files were still in the kernel's cache. And objects stay in the cells that had them.
The last is real: the books are durable. For the first two, the restart now comes after that read, in `--before-connecting`, and drops the files from the cache. `cold.py` avoids the read instead, and so has only the shrunken check.

| 4,000 players on three nodes, the first 3 s after a restart | objects read from disk, for 1,000 tasks | the largest node, MiB |
|---|--:|--:|
| restart, and then read | 11 | 1,050 |
| read, and then restart | 33 | 598 |

I expected far more reads. A packed cell fetches a player's objects at the login, which is before the clock starts, and what is in the replayed log needs no read. At this size neither start was late.

## Not done: "near" for players who are behind

A task is aimed when it is drawn, and runs when its player's backlog has drained. So in an overload it may aim at a ship that has left, which adds 3 to 8 points to the share that waits.
Aiming by the answers would make the traffic depend on the server. A seed would no longer give two builds the same tasks, a trace would differ from its scenario, and the parts of a run would have to share their answers.
It would not cure it either, since a task is sent when it is due, and nobody knows then where its target will be. So it stays. Compare the share that waits only between runs that are not behind.
