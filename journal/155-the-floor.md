# The floor: what the hardware allows

**The problem.** At 4caf4877 a task cost 130 to 220 µs of CPU, and one hot object topped out near 30,000 tasks a second. We could not say whether that was near the limit or far from it.
Adding up the costs of system calls gave guesses that left out wake-ups and cold caches. So we wrote a program that does only the work that no design can avoid, and measured that.

**What was kept.** The first version had four ways to serve sockets, three ways to write, tasks that cross nodes, and a bench for finding changes. Each answered its question, below, and a yardstick
needs only the winners. `bench/peers/src/floor` has epoll, O_DIRECT with `fdatasync`, and a 2 ms tick. io_uring gained 1 µs at most, and needed unsafe code. No task crosses nodes, since a design that packs need not, and crossing cost under 1 µs.

**What was added.** The first version had one thread for each node, which spends 10 µs on each task's socket and so stops near 100,000 tasks a second. That is no floor for throughput. Sockets now have threads of their own.
It also runs real transfers, whose balances are verified on all three replicas, so it stands in the same table as [the rivals](156-stronger-rivals.md).

**Two things to know.** On the 32-core machine, at 300,000 a second on six nodes, it takes 25 µs a task. We had expected 15 from the figures below, which are from another processor, and from eight cores.
A node with two gateway threads also seals two entries a tick. We have not told these causes apart, so a lower floor may exist, and targets keep their absolute figures. And its first runs on the bank
failed in the third sweep: it never closed a connection that a client had left, and ran out of files.

## What the first version found

1. **A durable task with three replicas costs 18 µs** at 75,000 a second on three nodes, and 14 µs at 180,000. Over four fifths of that is in the kernel.
2. **The players' own TCP connections are 10 or 11 of the 18 µs.** Over a few shared connections a task costs 7 µs, and one log took 500,000 tasks a second at 2 µs each.
3. **The socket library and the way of writing to disk matter little.** At those loads tokio costs 4.5 to 5.5 µs more than raw epoll. io_uring saves 1 µs at most. O_DIRECT saves about 1 µs.
4. **Each commit in a row adds 2 to 3 ms to the median here,** with a 2 ms tick. Two in parallel cost about the same as one.
5. **Encoding, reading back and diffing cost 1 to 23 µs for each object written.** Reading back is 14 to 73% of that, and most for objects with lists. Comparing typed fields and elements instead costs 0.06 to 1.8 µs.
6. **A serial thread can do 550,000 to 750,000 `hit_boss` visits a second** if other threads decode and encode the players' loans. With no other threads it does 150,000 to 190,000, if the boss is encoded once a batch and nothing is read back.

All figures are from eight virtual cores of a 2.1 GHz Xeon (model 207) under KVM, on Linux 7.3, with ext4 on a virtual disk, over loopback.
Other work shared the machine and its disk: the mean sync took from 0.2 to over 4 ms, depending on the run. So **trust the CPU figures, and compare latencies only within one run.**
Each figure is the median of three runs, with the range in brackets. The variants took turns.

## A. A replicated task

Nodes form a ring. Each leads one log, which the next two follow. A node has one event thread, and one thread that writes and syncs a single preallocated file for all three of its logs.
Every 2 ms (the *tick*) it reads its players, runs their tasks and seals an entry. An answer leaves when two of three replicas have synced. With one follower paused every task was
answered, and with both paused none was.

Each player has its own connection, and sends 60 bytes five times a second, open loop. An answer has 100 bytes. A task copies three whole 2 KB objects, picked at random from 65,536, changes each and
logs 150 bytes. Followers check a CRC and patch their own copies. A run has 2 s of warm-up and 6 s timed. CPU is that of all node processes together, divided by the tasks, and leaves out the loader. Every task of every run was answered.

### Players' sockets: µs a task, three nodes

| | 15,000 a second | 75,000 a second | 180,000 a second | user + kernel at 75,000 |
|---|--:|--:|--:|--:|
| epoll, read once a tick | 35 (30–47) | **18.0** (17.0–18.1) | **14.1** (13.5–14.5) | 3.2 + 14.8 |
| io_uring: multishot receive, batched sends | 36 (30–40) | 17.6 (16.8–18.0) | 13.1 (12.6–13.8) | 2.7 + 14.8 |
| tokio: a task and a channel for each connection | 51 (43–52) | 23.5 (23.1–23.6) | 18.6 (17.5–18.8) | 7.6 + 15.7 |
| the same, sleeping for a tick when idle | 48 (37–52) | 22.6 (20.9–23.5) | 18.1 (17.9–18.7) | 6.8 + 15.8 |

io_uring removes system calls, but the time is in TCP itself. In a profile, sending took about half of a node's CPU with either epoll or io_uring.
Light load costs more for each task, because a tick's syncs, messages and wake-ups are shared by fewer tasks. **Compare CPU a task only at the same load for each node.**

The same work, with the tasks sent over a few connections:

| | tasks a second | µs a task |
|---|--:|--:|
| three leaders, 12 connections | 75,000 | 6.9 (6.0–8.4) |
| three leaders, 24 connections | 600,000 | 2.8 (2.6–3.2) |
| one leader, 20 connections | 500,000 | 2.0 (1.9–2.0) |

These are the rates that were offered, and not ceilings. Sharing connections only moves the players' sockets to some other machine.

### Disk and tick: 75,000 a second, epoll

| | µs a task | of which the disk's thread | CPU for a sync, µs | syncs a second, each node |
|---|--:|--:|--:|--:|
| buffered write, `fdatasync` | 18.9 (17.7–19.6) | 3.2 | 72 | 990 |
| O_DIRECT, `fdatasync` (the default) | 17.8 (17.1–19.2) | 2.1 | 61 | 880 |
| O_DIRECT and O_DSYNC | 17.3 (15.2–18.9) | 2.3 | 59 | 1,100 |
| default, at most one sync a tick | 16.3 (15.8–18.0) | 1.5 | 97 | 430 |
| default, tick of 0.5 ms | 22.5 (21.6–23.4) | 4.2 | 34 | 2,700 |
| default, tick of 1 ms | 19.4 (19.2–20.3) | 3.2 | 47 | 1,700 |
| default, tick of 4 ms | 15.8 (14.4–16.1) | 1.1 | 88 | 300 |

The ranges of the first three overlap. A slower disk makes fewer and larger syncs, and so lowers the CPU a task.

### Commits in a row

Five nodes took 50,000 tasks a second. A quarter crossed nodes, split evenly among five kinds, so all kinds met the same noise. Each hop away from home carries 2 KB, and the answer goes back through home.

| ms | tick 2 ms: p50 | p99 | p99.9 | tick 0.5 ms: p50 | p99 | p99.9 |
|---|--:|--:|--:|--:|--:|--:|
| local | 4.0 | 23 | 38 | 2.2 | 18 | 36 |
| one commit, at another node | 5.3 | 26 | 40 | 2.6 | 19 | 37 |
| two in a row: home, then another | 7.3 | 34 | 47 | 4.0 | 24 | 42 |
| three in a row | 10.5 | 41 | 52 | 5.7 | 30 | 48 |
| two in parallel | 5.4 | 25 | 41 | 2.6 | 19 | 37 |
| three in parallel | 5.8 | 28 | 42 | 2.8 | 20 | 37 |

Against two in parallel, two in a row had a p99 that was 3 to 34% higher, and three in a row 3 to 64%, over the six runs. **This says little about a real network.** There was no network delay, and all nodes
shared one disk, so they stalled together. In one run a stall took every kind's p99 past 135 ms.

Crossing is cheap in CPU. With three nodes at 75,000 a second and a quarter crossing, a task cost 18.4, 18.5 and 19.2 µs for one, two and three commits in a row, and 19.3 for two in parallel, against 18.0 with none.

## B. The serial thread

A second program used objects with Tidefall's fields and sizes, and Unzoned's serde, rmp-serde and jemalloc. As in Unzoned, `lore` is shared between clones, and a `Ref` is text in memory and a number when stored.
The byte diff follows Unzoned's method. "Today" is 4caf4877, and an imitation: it leaves out Unzoned's schema and nesting checks, and its bookkeeping.

### Finding and logging a change: ns for each object written

One task in 100 is rejected after it has made its change, and is undone. Before it is timed, each way is checked: a follower that has only its log must arrive at the right bytes.
A *hot* object is used again and again. A *cold* one is picked from about a gigabyte of them. The hot pack is full, and cold ones hold 32 to 64 items.

| way | boss, hot | player, hot | player, cold | ship, cold | pack, hot | pack, cold | journal, hot | journal, cold |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1. Today: clone, encode, **read back**, diff | 5,170 | 1,060 | 2,590 | 2,080 | 11,500 | 11,400 | 18,200 | 23,100 |
| 1a. Without reading back | 2,480 | 650 | 2,220 | 1,760 | 4,760 | 7,340 | 4,950 | 9,140 |
| 1b. Also `clone_from` and reused buffers | 2,600 | 650 | 2,220 | 1,690 | 4,620 | 10,200 | 4,790 | 8,600 |
| 2. Encode and diff once in 100 tasks | **270** | 44 | | | 210 | | 330 | |
| 2a. Also clone once, and undo by replaying | 140 | 22 | | | 140 | | 260 | |
| 3. Compare fields, log changed ones whole | 1,190 | 60 | 400 | 390 | 3,150 | 3,900 | 4,600 | 5,690 |
| 3a. Compare fields, log byte deltas of them | 1,810 | 230 | 990 | 970 | 3,760 | 6,970 | 4,870 | 6,910 |
| 4. A writer that compares with the old bytes | 3,900 | 390 | 1,610 | 1,620 | 13,700 | 10,200 | 4,280 | 7,610 |
| 5. Compare fields **and list elements** | **550** | **60** | **410** | **410** | **390** | **1,780** | **740** | **1,770** |
| The handler alone, with no undo and no log | 63 | 10 | 69 | 67 | 16 | 370 | 11 | 120 |

| bytes logged a task, hot | boss | player | pack | journal |
|---|--:|--:|--:|--:|
| 1 | 47 | 27 | 69 | 20 |
| 2 | 2 | under 1 | 16 | 10 |
| 3 | 159 | 12 | 1,551 | 3,938 |
| 3a | 52 | 31 | 82 | 37 |
| 4 | 221 | 21 | 1,349 | 21 |
| 5 | 19 | 12 | 45 | 29 |

- **The cost is in serialising lists of small structs, and not in allocating.** Reusing buffers gains next to nothing, and was slower for cold packs, for a reason that we did not look into. Top-level fields do not help much when the field that changed is the list.
- **Way 5 is 5 to 30 times as fast as today's,** and logs about as little. It needs a derived trait and a new log format. Like way 3 it keeps no stored bytes, so an object must be encoded when it is lent or
  checkpointed, and followers must know its type or keep its patches. That is not counted here.
- **Ways 1a, 2 and 3a keep byte deltas.** But reading back is what makes a leader hold exactly what a follower would decode, so any way without it needs another guarantee of that.
- The comparing writer loses its place when a list shifts, and is then slower than encoding and diffing.
- With plain integers for the boss's 32 hitters, ways 1, 2 and 5 take 2,390, 82 and 204 ns. So half or more of the boss's cost is in `Ref`.

### The whole of `hit_boss`

The serial thread finds the session, and runs a handler like Tidefall's: it builds keys, looks objects up in a hash table, clones the player and the boss, and fills in `seen`. Batches have 100 hits.
With *loans*, the player and the ship arrive as 2 KB of bytes each, are decoded, and leave again. *Resident* ones live in the cell. With *stages*, three real threads decode and four encode, so
traffic between cores is included. Rates are by the wall clock. Except in the first row, the boss is encoded once a batch and nothing is read back.

| | 5,000 players: hits a second | serial µs | all threads, µs | 300,000 players: hits a second | serial µs | all threads, µs |
|---|--:|--:|--:|--:|--:|--:|
| one thread, loans, as today | 89,000 | 11.2 | 11.2 | 75,000 | 13.3 | 13.3 |
| one thread, loans | **194,000** | 5.1 | 5.1 | **153,000** | 6.6 | 6.6 |
| one thread, resident | 306,000 | 3.3 | 3.3 | 176,000 | 5.6 | 5.6 |
| stages, loans | **750,000** | 1.3 | 7.4 | **545,000** | 1.8 | 9.8 |
| and prefetching | 781,000 | 1.3 | 7.2 | 608,000 | 1.6 | 9.4 |
| and the boss cloned once a batch | 1,026,000 | 1.0 | 6.3 | 759,000 | 1.3 | 8.7 |
| stages, resident | 672,000 | 1.5 | 4.7 | 302,000 | 3.3 | 7.5 |
| and prefetching | 748,000 | 1.3 | 4.5 | 477,000 | 2.1 | 6.1 |
| and the boss cloned once a batch | 955,000 | 1.0 | 4.0 | 582,000 | 1.7 | 5.7 |

No hit is rejected here, and there is no network, log or lending protocol. Unzoned's 30,000 a second is 33 µs a hit, and this imitation of its work on objects takes 11 to 13.
So faster encoding alone is unlikely to reach 100,000 a second: the rest of a visit must shrink too. We did not profile Unzoned for this.

## What the floor leaves out

- Elections, recovery, membership and snapshots. The log is overwritten in a circle, and never read.
- The object store: checkpoints, compaction, reads from disk and eviction.
- TLS, WebSocket, logins, and MessagePack for requests. Part A has no serde at all, so add part B to it for typed objects.
- Sessions: send order, resends and running at most once. A player's next task does not wait for one that is crossing.
- Placement, loans, conflicts and retries. Crossing tasks only imitate their timing. **Parallel commits are not atomic.** The 2 KB value is sent, and not logged.
- Timers, watchers, messages, admission control and metrics. Its queues have no bounds.
- A real network card. On loopback a sender also pays for delivery to the receiver, so a node pays for receiving its answers, and the loader for receiving its requests.
- Kernel work outside the node's threads, such as TCP timers and disk interrupts, and the hypervisor's work.
- This processor has 300 MB of shared cache, and part A asks for huge pages. Elsewhere, misses may cost more.

