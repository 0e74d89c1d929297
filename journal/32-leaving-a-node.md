# When to leave a node

**The problem.** A session left its node after 2 s without an answer. That was far too slow for a paused node, and far
too quick for a busy one: an overloaded run had 73,000 reconnections among 10,000 players, each of which sent its whole
backlog again. No value of one timeout cures both, since a task's wait says little about the node that it went through.

**The choice** is to ask each question of whoever can answer it.

| what is wrong | who can tell | how |
|---|---|---|
| The node is dead | The kernel | The connection is reset. |
| It is paused | The client's `Lookout` | It owes an answer, has said nothing to any session for 250 ms, and ignores a ping. All its sessions leave. |
| It is cut off | The node | It has heard from no other for an election timeout, and says `unavailable` to everybody. |
| The cluster is slow or busy | Nobody need | Pings are answered, so sessions stay, for 10 to 20 s. |

Both watchers count short waits and not time, so a pause of their own condemns nobody. The lookout does nothing if every
node is silent, and each verdict doubles the wait for the next. After `busy` a session sends one task and not four, and
after a resume 32 and not 1,024.

**Overload**, with 8,000 players on three starved nodes. The servers had other fixes between the two runs, and the
machine's load differed, so only the orders of magnitude mean anything.

| | reconnections | `busy` for being out of turn | commits a second |
|---|--:|--:|--:|
| before | 54,644 | 637,442 | 1,790 |
| after | 110 | 13,498 | 21,740 |

**Failover**, with 36,000 connections, of which 12,000 had to move, and a light trace of 5,000 tasks a second. The machine
was busy, so these ran at real-time priority. Each had four elections, for four cells.

| fault | 99% had resumed elsewhere | time to recover | p99 after the node's return |
|---|--:|--:|--:|
| kill | 450 ms | 500 ms | 671 ms |
| pause | 494 ms | 700 ms | 103 ms |
| cut | 506 ms | 600 ms | 28 ms |

Most of each is the election. The stall when a killed node returned is not explained yet.

**What the first timelines found.**

- Elections were over at 400 ms, but the last sessions resumed at 915. A gateway resends on news of a new leader, unless
  the request is under 20 ms old. A node's cells are elected moments apart, so a request that was resent for the first
  missed the news of the second, and sat out a timeout of 500 ms. It is now resent when it is 20 ms old: 453 ms.
- One survivor served 11,918 resumes and the other 88. With three nodes, every cell of a node had the same first follower,
  which therefore won all the elections. First followers now take turns.

**Who was affected** cannot be read from the waits, or the others would be within the tick by definition. It comes from a
census of the objects just before the fault ([games/tidefall-load/README.md](../games/tidefall-load/README.md#time-to-recover)).

**Still slow.** A node that hears the others but is not heard learns of it only when its links time out, after about 2 s.
One that is cut off from only some does not know, and answers pings. Its players move when the gateway gives up on their tasks, after 8 s, or when their patience ends.
