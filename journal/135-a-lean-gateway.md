# A lean gateway

## The problem

A profile of 4caf4877 gave the gateways 20 µs of each task, 12 of them in the kernel, and the threads of the links between nodes 13 more. The floor needs 10 or 11 for the players' sockets.
Packing puts most players at another node than their cell's leader, so nearly every task now takes the whole way: socket, gateway, link, leader and back.

The plan was a slab of connections, a timer wheel, no clone or allocation for each task, and one buffer for each cell and round.

## What the profile showed

`perf` on a gateway's thread gave three fifths to the kernel. The rest was flat. The largest parts of it were the first touch of a connection's entry (12%), `memmove` (8%), the tree of alarms (5%),
the counting of references to arguments (5%) and the first touch of its queues (5%). Each connection sends five tasks a second, so all that it owns has left the cache by its next.

**The larger cost was for each round, and not for each task.** A round of 1 ms held 2 to 16 tasks. Each woke the gateway, and for each node that it had tasks for, the links' thread and the receiver's.

## How it was measured

Tidefall's `peak` on a 32-core AMD EPYC machine that ran nothing else, built without link-time optimisation, with data in memory and players' moves off. Figures are the threads' processor time in µs for each
answered task: the median of three runs, and their range. Each row has all the rows above it. The links' threads also carry the cells' mail and replication, which no step here changes.

### The steps on each task

10,000 players on three nodes, with one replica and one gateway each, four clusters side by side. The cells were saturated at 43,000 to 51,000 tasks a second, so each figure includes about a third of a `busy`.
A run's figures moved together by 10% with its rate, which is more than most steps gain.

| step | gateway | of which user | links, sending | all three threads |
|---|--:|--:|--:|--:|
| before | 24.9 (24.2–25.0) | 10.9 (10.7–11.0) | 7.3 (6.9–7.4) | 40.1 |
| 1. The gateway writes its own packets. Chunks start at 8 KiB | 24.8 (23.5–26.0) | 10.1 (9.2–10.3) | 4.2 (3.8–4.4) | 37.8 |
| 2. No alarm for a request until its resend is near | 23.6 (23.4–26.2) | 9.6 (9.3–10.5) | 4.1 | 35.1 |
| 3. One queue for a connection's tasks, given back when empty | 24.3 (23.1–24.9) | 9.3 (9.0–9.8) | 3.9 | 35.6 |
| 4. Arguments of up to 62 bytes in place. Local packets are sized without encoding | 24.2 (22.8–25.4) | 9.5 (8.9–9.6) | 4.5 | 37.7 |
| 5. Packets copy their bytes whole | 24.8 (22.2–25.0) | 9.1 (8.7–9.5) | 4.4 | 37.5 |
| 6. A round's connections are fetched side by side | 23.2 (22.3–24.0) | 8.6 (8.0–8.9) | 4.1 | 35.4 |
| the same with `--gather-us 2000` | 21.4 (19.9–21.8) | 7.8 (6.8–8.3) | 4.4 | 32.8 |

Only 1 is clear of the noise by itself. Together, 2 to 6 take about 1.5 µs of user time. 3 also frees 1.7 KB for each idle connection. 4 spares the leader two frees for each task, which these runs could not resolve.

### The steps on each round

Three replicas, syncs of 1 ms, and packing on. Every run passed its shrunken check and its audit.

| 16,000 players, 6 nodes, 80,000 a second | gateway | links, receiving | links, sending | all threads | p50, ms | p99 |
|---|--:|--:|--:|--:|--:|--:|
| before | 35.6 (34.2–37.3) | 27.7 (27.2–28.0) | 21.8 (21.4–21.9) | 221 (215–225) | 8.4 | 19.0 (19.0–20.2) |
| 1 to 6, and 7: the usual task is read in one pass | 40.5 (40.5–42.1) | 28.9 (28.9–29.2) | 14.0 (13.9–14.1) | 221 (219–226) | 8.5 | 19.4 (19.4–20.7) |
| **8. Rounds of 2 ms, in step with the entries** | **31.9** (31.6–32.1) | **25.6** (25.3–25.8) | **13.1** (13.0–13.1) | **202** (201–203) | 9.4 | 21.2 (20.8–21.9) |

With 3,000 players on three nodes and nine gateways, five clusters ran side by side. In the first of the three runs, four of the five were still working off their start, and refused tasks. These are the other two.

| 3,000 players, 15,000 a second | gateway | of which user | links, receiving | links, sending | p50, ms |
|---|--:|--:|--:|--:|--:|
| before | 55.0, 56.5 | 25.1, 25.4 | 38.9, 37.6 | 22.2, 24.2 | 10.6, 8.6 |
| 1 to 6 | 59.8, 59.1 | 23.5, 23.9 | 39.5, 39.6 | 11.7, 11.9 | 9.4, 8.7 |
| 7 | 56.4, 60.3 | 21.9, 22.7 | 38.5, 34.2 | 11.3, 9.6 | 8.6, 8.1 |
| **8** | **45.6, 47.0** | | 35.7, 37.0 | 10.8, 11.2 | 9.8, 9.8 |
| not kept: a replica writes to up to three links itself | 45.8, 47.2 | | 36.9, 37.4 | 3.8, 3.9 | 9.7, 10.0 |

With six nodes, 1 mostly moves the cost of a write from one thread to another, since a round then has a packet for five nodes. It stays, because a node has one thread for sending and many gateways.

8 is the largest gain: 9 to 13 µs at the gateway, for about 1 ms of latency. A leader looks at its inputs once in 2 ms, so a round that ends 0.6 ms before that delays no task on its way in. Only answers wait longer.
It starts at 256 connections. Fewer may be a closed loop, whose rate would fall with the latency. That threshold was chosen, and not measured.

With rounds in step with the clock, the kernel's split into user and system time is wrong, since it samples on a tick. It showed 4 µs of user time where there had been 13.

## What was not kept, or not built

- **A replica that writes its answers itself** saved 7 µs on the sending thread, and put 4 on the cells' threads, which are the ones that run out.
- **A slab.** We had guessed that hashing was the cost. It is the first touch of the entry, which a slab has too. Step 6 overlaps those misses instead. A slab was not tried.
- **A timer wheel.** It would still visit each connection 250 ms after its task was answered. With step 2 an answered task has no timer at all, and resends are still exact.
- **No allocation at all.** A task still makes four, for its arguments as they are decoded, its queue, its request and its answer's buffer. Three are freed on the same thread, and come back warm, which a buffer that each connection keeps would not.
- **One buffer of raw tasks for the leader.** A round already sends one packet to each cell. To leave it undecoded would move work onto the leader's thread, unless the leader has a stage that prepares tasks.

## What is left

The gateway is still three or four times the floor at these loads, where a round has 3 to 13 tasks. A round costs a wake-up and a write for each node that leads a busy cell, and the receiver's wake-up.
So the next gains are fewer gateways at work under a light load, which needs connections that can change threads, and one packet from all of a node's gateways.
300,000 tasks a second with 60,000 connections was not run.
