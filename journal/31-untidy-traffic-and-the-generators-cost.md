# Untidy traffic, and what the generator costs

## Untidy traffic

**The problem.** In the frozen scenarios a hot object stays hot for the whole run, alone, and is always written. A
runtime could be tuned to that by accident. Six more scenarios break each of those habits
([games/tidefall-load/README.md](../games/tidefall-load/README.md#untidy-traffic)).

**A trap avoided.** The obvious way to keep a celebrity's pack stocked is to have it buy from its fans. But one session
runs its tasks in order, and each such buy fetches from another cell, so that session could never keep up on any
runtime. Celebrities craft instead.

**What they showed at once**, on three nodes, with 1,500 players, a storm of 5,000 a second, and 10 s timed. The machine
was busy, so these ran at real-time priority. All passed the check and the audit.

| scenario | p50 ms | p99 ms | most moves of one object in a second |
|---|--:|--:|--:|
| `fickle` | 7.7 | 21 | 33 |
| `bursts` | 6.3 | 23 | 34 |
| `friends` | 9.0 | 30 | 31 |
| `roaming` | 9.7 | 72 | 29 |
| `untidy` | 10.7 | 85 | 121 |
| `celebrities` | 192 | 2,021 | 75 |

Hot objects that are needed together were by far the weakest point.

## The generator's cost

**The problem.** The generator shares a machine with the servers, and had fallen 3 s behind at 50,000 players.

It was measured alone, against a stand-in with a canned reply: one of three processes, so 16,667 connections and 83,000
tasks a second.

| | threads | µs a task | cores, for all 250,000 a second |
|---|--:|--:|--:|
| before | 6 | 34.8 | 8.7 |
| a thread wakes at most once a millisecond; no reads of a drained socket | 6 | 26.8 | 6.7 |
| the same | 3 | 23.1 | 5.8 |

So threads are now counted by the rate, one for 25,000 tasks a second. The sleep adds up to a millisecond on the way out
and another on the way back, and both count against the servers.

**A wrong first reading.** At ordinary priority on the crowded machine, before and after both took about 21 µs: a thread
that is starved batches by itself. The cost of waking shows only when there are cores to spare. Nor did the generator
fall behind in any run in which it was given its cores, so the 3 s were most likely starvation, and the storm of
`busy` in [32](32-leaving-a-node.md).

**Ports.** Logging in 16,667 players to one port took 1.6 to 2.5 s of kernel time. Linux tries the even ports first, and
once those 14,000 are taken each `connect` walks them all. With local nodes the players now come from 251 loopback
addresses, and it took 0.7 to 1.3 s. On a real cluster, 36,000 players logged in in 0.6 s.

**Left alone.** What remains is flat: nearly half in the kernel, and the rest spread over the client's channel, task
and buffers. A private event loop might save a quarter, but then no run would test the real client. Seeding 146,809
objects took 7.5 s, and reading them 1.0 s.

## A saving that cost us

One thread for 25,000 tasks a second was too few. At 10,000 players that is two threads, where the baseline has five, and the new runtime's tail looked
far worse than the baseline's. With two threads the generator was 4, 11 and 64 ms late at the 99th percentile in three runs, and with five, 2 ms in each of three.
Its lateness counts as waiting, as it should. It now has one thread for 12,000. Figures taken in between are pessimistic by an unknown amount.
