# The main job at full size, again

**The questions,** written before the servers were rented. Only 150 servers can answer them, since each then has 149 links, and the model has no network that slows with load.

1. With the cures of [700](700-anchors-on-loan.md), how much of 1.5 million a second commits, and does the rate still fall as more is offered? Is any task `unavailable` with no node down?
2. Does a follower's relay of an anchor's letters gain there, where each packet is dear?
3. Half of a server's packets are its sweeps. Now that an anchor's mail skips them, does a longer pause between sweeps gain?
4. Can the world of 200 GB be seeded with default placement?

**The answers.**

1. **953,000 a second commit, so the aim of a million is missed by 5%.** The best ten seconds had 1,106,000, as the ramp ended. The timed part is 86% of that, where we wanted 90%. No task of 90 million was `unavailable`, but that took [a rule which we then took out](bugs/overload-is-called-unavailable.md). Without it, some thousands are.
2. No. It lost 6%, and is [kept as a patch](730-two-busy-anchors.md).
3. Yes, and more than anything else: about a quarter.
4. Yes, in 49 s.

**Do not compare 953,000 with [the 432,000 of the last run](690-the-main-job-at-full-size.md).** These hosts stole 6 to 8% of the time, and those 17 to 21%. On these, ac1c0aa7 committed 687,000 in a shrunken world. So the gain is about 1.4 times.

## Where the time goes

A plain release build of "Pause longer between broad sweeps", with default settings and three replicas. 150 rented servers of 6 cores in three zones, 103 loaders of 3, and one machine for etcd.
**Each column is one run** by `bench/fleet/run.py`, on the same machines, with seed 1. Both of ours passed the shrunken check and the audit. Three figures are half / 90% / the last of the machines.

| | full size: 300,000 players, 40 million objects of 200 GB | a third: 100,000 players, shrunk | the floor, 300,000 players |
|---|--:|--:|--:|
| ramp, and timed part, s | 60, and 20 after 70 | 20, and 15 after 35 | none, and 15 after 8 |
| offered a second | 1,500,000 | 500,000 | 1,500,000 |
| committed a second | **953,112** | 500,105 | **1,500,122** |
| a task's wait, p50 / p99 ms | over | **17 / 151** | 12 / 173 |
| tasks refused in the timed part | 4.1 million | 0 | 0 |
| `unavailable` in the whole run | 0 | 0 | |
| CPU for each task, µs | 213 | 286 | about 30 |
| **Phases, s** | | | |
| nodes are ready | 7 / 7 / 7 | 10 / 11 / 11 | 0.2 / 0.4 / 0.5 |
| loaders have seeded | 43 / 47 / 49 | 5 / 7 / 8 | |
| loaders have all answers, where the least is 105, 57 and 42 | 159 / 160 / 161 | 57 / 57 / 57 | 42 / 42 / 43 |
| loaders have audited | 38 / 40 / 42 | 12 / 13 / 14 | |
| **A server's 6 cores, at half / 90%** | | | |
| computing | 0.90 / 1.31 | 0.60 / 0.75 | 0.29 / 0.33 in all |
| of that, in its cells | 0.53 / 0.87 | 0.35 / 0.50 | |
| sending | 0.25 / 0.27 | 0.21 / 0.24 | |
| disk | 0.27 / 0.34 | 0.18 / 0.23 | |
| other programs, nearly all the network's tunnel | 1.97 / 2.13 | 1.84 / 2.06 | 1.59 / 2.00 |
| stolen by the host | 0.10 / 1.20 | 0.20 / 0.91 | 0.19 / 1.16 |
| idle | 2.44 / 2.97 | 2.96 / 3.66 | 3.62 / 4.06 |
| packets out a second | 22,500 / 27,900 | 14,300 / 21,400 | 11,900 / 12,500 |
| **A server's waits, mean ms** | | | |
| round trip | 19 / 59 / 1,315 | 4.6 / 8.0 / 16 | |
| commit | 16 / 23 / 134 | 4.1 / 7.4 / 16 | |
| sync | 1.0 / 1.8 / 8.6 | 0.6 / 1.0 / 3.7 | |
| **What a task waits for, ms: typical, slowest 1%** | | | |
| the way to its cell | 53, 1,375 | 3.0, 42 | |
| its session's earlier tasks | 97, 4,225 | 0.2, 77 | |
| its cell's thread | 0.3, 2.2 | 0.0, 0.2 | |
| objects in other cells | 91, 1,189 | 2.0, 53 | |
| its commit | 24, 58 | 5.9, 18 | |
| share of tasks that wait for an object | 51% | 23% | |

**The limit** is the floor: one packet in and one out for each task, three objects changed, and two of three disks synced. It has no task that needs two servers. We commit 64% of what it did, which is within twice the limit. But it was offered no more, so its own ceiling is higher.

**The last were last** for two reasons. The three servers whose players waited longest led no cell, and two of them had lost a third or more of their time to their hosts. And the last 30 s of the run had only about 35,000 tasks a second. In an earlier run we looked at that tail: one cell had 30,400 tasks a second, with its thread 91% busy. We take it for the boss's, working off its raiders' backlog.

## Each change on these servers

300,000 players in a shrunken world, with a ramp of 40 s, timed for 15 s after 50. One run each, in this order but for the first row, which ran last. All passed the check and the audit.
The switches were two variables in a build of 00dd2daf with the relay's patch.

| build | longest pause, ms | committed a second | `unavailable` in the timed part | writes for each task | a server's round trip and commit at half, ms | stolen % |
|---|--:|--:|--:|--:|--:|--:|
| ac1c0aa7, `--placement even` | 16 | 686,953 | 70,368 | 1.81 | 24, 17 | 8 |
| [700](700-anchors-on-loan.md), [720](720-a-cell-that-is-alive-is-waited-for.md), [721](721-leads-on-hosts-that-steal-time.md) and the relay | 16 | 748,165 | 4,946 | 1.56 | 25, 15 | 6 |
| the same | 40 | 925,893 | 4,849 | 1.14 | 19, 16 | 6 |
| without the relay | 40 | **982,462** | 2,930 | 0.99 | 20, 16 | 5 |
| with the relay | 64 | 992,528 | 6,813 | 0.94 | 22, 16 | 7 |

Single seconds differ by 10% within a run, so the last three rows are not far apart. We did not run 16 ms without the relay, or a longer pause without the cures of 700.

**The model misled us twice.** It gave the cures of 700 and the relay 95% together, and they gained 9% here. It gave a longer pause nothing, and that gained 24%. In the model a packet is free, and its delays are fixed.
Here every row ends up with the same 22,000 to 23,000 packets a second for each server, and about the same round trip. The tunnel is full, so the rate is what fits into those packets.

**What we kept** is a pause that grows with the number of links in a sweep: up to 350 µs for each, and 50 ms in all. A cluster of 45 nodes or fewer pauses as before, since its sweeps are a small part of its packets. So does any whose network has room.
Its cost is a longer wait for tasks, answers and ordinary mail when a large cluster's network is full. The runs above had a fixed limit, and the two in the first table had this rule.

The tasks that were still `unavailable` had waited five seconds in queues for busy objects. The two runs in the first table told those `busy`, [which let players starve](bugs/overload-is-called-unavailable.md). We have not run full size again without that rule. The shrunken runs here lacked it, and committed no less.

## What stands in the way

- **Packets.** A server sends 22,500 a second for 6,400 tasks, and the floor 11,900 for 10,000. Two fifths of the cores are idle. About 6,300 writes go to other nodes. Most of the rest are answers, refusals, and the acknowledgements that TCP sends alone once an answer takes over 40 ms.
  To send mail by way of a few forwarding nodes would cut the sweeps from 149 writes to about 24. We did not try it: one sick node would then be in everybody's way.
- **Players do not move in an overload.** Only 3% of tasks came in at their cell's node, against 81% at a third of the load.
- **The boss's thread.** At 30 µs a hit it is full at the customer's 30,000 a second, though [a hit now takes 22% fewer instructions](710-a-cheaper-visit.md).
- **Dips.** Near the end of the timed part, two seconds had about 500,000 each. Shunned nodes changed in number just then, but we did not trace it. The runs before had such dips too.
- 19,763 connections were resumed at full size, with no node down. We did not trace that either. ac1c0aa7 had 80,838.

The servers took 567 core-hours.
