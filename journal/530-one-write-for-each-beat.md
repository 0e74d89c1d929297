# One write for each node and beat

**The problem.** On rented servers [the network gave out first](451-forty-servers.md): a round trip rose from 3 ms to between 13 and 40. Its tunnel charges for each packet, and hardly for bytes.
Each gateway's round and each stage of a leader's turn made its own write to every node that it had something for.

**The result.** Twelve servers make half as many writes. At 230,000 tasks a second the median wait fell from 35 ms to 28. A network with room pays nothing. The load still does not hold by the floor's measure, which has 8 or 9 ms.

Runs on rented servers are of `peak` with `--placement even` on twelve of 8 cores, whose hosts stole 5 to 11% of the time. Each passed its shrunken check and its audit.
Hosts drift more than these changes gain, so the variants took turns of 4 s within one run, and the figures are medians of six to eight samples of 2 s. [The switches](530-trials.patch) are a patch to b1cc8e73.

## What a server sends

We had counted 1.5 "packets" a task. **Those were our own frames, of which several share a write.** For each task, on twelve servers before the change:

| | frames, at 160,000 a second with all players staying put | the writes that they ask for | frames, at 230,000 with players who move | the writes |
|---|--:|--:|--:|--:|
| appends | 0.06 | 0.05 | 0.03 | 0.03 |
| their answers, and other replication | 0.07 | 0.06 | 0.04 | 0.04 |
| mail | 0.26 | 0.23 | 0.18 | 0.15 |
| forwarded tasks | 0.52 | 0.21 | 0.13 | 0.09 |
| their answers, which nearly always go with mail | 0.47 | 0.03 | 0.16 | 0.00 |
| probes and echoes | | 0.01 | | 0.01 |
| **writes that were made** | | **0.58** | | **0.30** |
| receipts | | 0.01 | | 0.01 |
| replies to players | | 1 | | 1 |
| the rest of the machine's packets: TCP's acknowledgements, and moves | | 0.44 | | 0.48 |

So on twelve servers the players' packets outnumber the links'. The floor sends 1.1 packets a task.

## The beat

Replication, probes and news of a leader are written at once, as before. All else goes in *sweeps*, of one write to each node. [The node's page](../crates/node/README.md#writes-to-other-nodes) has the rule.

At 230,000 a second, with eleven loaders and players who move. Waits are in ms, and a pause is so many times the time that a round trip spends in queues:

| pause | its mean | writes a task | all packets out | round trip | commit | p50 / p99 |
|---|--:|--:|--:|--:|--:|--:|
| none | 0 | 0.30 | 1.79 | 11.3 | 10.5 | 34.7 / 191 |
| 0.4 | 1.5 | 0.24 | 1.72 | 10.4 | 10.1 | 33.0 / 143 |
| 1 | 3.9 | 0.17 | 1.63 | 9.1 | 9.3 | 30.0 / 139 |
| **2, which was kept** | 7.4 | 0.15 | 1.56 | 8.0 | 8.1 | **27.5 / 136** |

Longer ones were not tried. Separate runs at 240,000, with 23 loaders and nobody moving, were both overloaded: the mean round trip was 119 ms without a beat, and 18 with the first rule below.

**On forty servers,** at 400,000 a second, fixed pauses took turns. By their round trips, the rule would give 8 to 16 ms. With 8 ms as its limit and 800,000 offered, a server made 4,500 writes a second.

| pause | writes a task | all packets out | round trip | commit | p50 / p99 |
|---|--:|--:|--:|--:|--:|
| 4 ms | 0.77 | 2.50 | 13.9 | 9.2 | 53 / 437 |
| 8 ms | 0.57 | 2.20 | 10.5 | 7.7 | 46 / 275 |
| 16 ms | 0.41 | 1.95 | 8.4 | 6.1 | 46 / 282 |

Without a beat they would have asked for 1.2 writes a task. The hosts' drift was as large as the differences in the last column.

**Below the tunnel's limit it is a draw.** At 160,000 a second, with 23 loaders and nobody moving:

| pause | writes a task | round trip | commit | p50 / p99 |
|---|--:|--:|--:|--:|
| none | 0.58 | 9.9 | 8.5 | 31.5 / 111 |
| a third of the round trip, which came to 2 ms | 0.42 | 8.7 | 8.2 | 31.4 / 105 |
| 2 ms | 0.41 | 9.6 | 7.3 | 29.3 / 133 |
| 4 ms | 0.30 | 9.0 | 7.6 | 32.7 / 139 |
| 8 ms | 0.23 | 7.4 | 6.1 | 29.2 / 131 |

That third was our first rule. It was too short for a full network, and held packets back on one that was only far away. So the rule now goes by how much a round trip exceeds its link's quickest.

**A network with room.** On one machine, with turns of a second. A task's time is from its admission to its answer:

| | writes a task: without, with | task, ms | CPU, µs |
|---|--:|--:|--:|
| six nodes, a round trip of 2 ms, 80,000 a second | 0.30, 0.31 | 15.4, 14.9 | 113, 114 |
| twelve nodes, 9 ms, 50,000 a second, nobody moving | 1.26, 1.30 | 37.0, 36.9 | 206, 206 |

In another run of the first row, a fixed pause of 2 ms cut the writes from 0.38 to 0.28 and cost no time that showed. It saved 2 µs at most. So [one turn in a beat](360-what-a-task-costs-outside-its-leader.md#what-was-tried) had failed for holding up the leader, and not for holding its packets.

## TCP's acknowledgements

A player's task costs three packets: itself, its answer, and the client's acknowledgement of that. The answer carries the server's acknowledgement, **but only if it leaves within 40 ms.**
After one that is later, Linux also acknowledges the next task at once. By subtraction, a server whose median answer took 42 to 130 ms sent 7,000 to 13,000 such packets a second, which is more than all its writes to other nodes. So a network that is slow gets more to carry.

Now a gateway asks for delayed acknowledgements again after a slow answer. The Rust client does at each write, so that some ride on the next task. Browsers cannot. We found no setting that makes the 40 ms longer.

| | what it saved, in packets a task |
|---|---|
| the gateway's, on twelve local nodes with a median of 32 ms | 0.08 of 4.8. In a second run 0.1 to 0.3, in the noise of its two references |
| the client's, likewise | 0.35, and 0.1 to 0.3 |
| both, on six local nodes with quick answers | 0.3 of 3.6 |
| both, on the twelve servers at 230,000 | 0.09 of the 1.63 that a server sends. The p50 was 28.8 ms against 30.0, which may be chance |

Clients send nothing else while they play: a task carries its `ack`, and only a quiet connection is pinged.

## The CPU outside the leader has hardly fallen

| µs a task, at 230,000 on twelve | gateways | reader | sending | log |
|---|--:|--:|--:|--:|
| no beat | 16.9 | 7.4 | 4.5 | 9.4 |
| the beat | 16.0 | 7.1 | 4.4 | 10.3 |

The tunnel already delivered packets in clumps: the reader had one read for every two writes. A profile on one machine was as flat as [the last](441-packets-and-wake-ups.md#the-profile-is-flat), with no function of the gateways or the reader above 1% of a node.
Those servers were half idle, so we kept nothing that buys CPU with time. At 160,000 a second:

| tried | saved | cost |
|---|---|---|
| Answers leave only with a round, grouped by the player's address | 2.4 µs of the gateways' 18.9 | 0.5 ms, and 1.4 on one machine |
| That, with rounds of 8 ms | 4.2 µs | 5.5 ms |
| At most one sync in 2 ms | 2.7 µs of the log's 15 | 0.9 ms for each commit |

## What stays, and what was not built

- **The hints' wait** is not replaced by this. It saves mails, each of which costs two leaders' time, and the beat saves only writes. We did not run without it.
- **The reader's rest** stays. It begins at 10,000 reads a second, which those servers never reached, and which sweeps still allow on a quick network.
- **One connection for both directions** would let data carry the links' acknowledgements. We reckon those at 2,500 of a busy server's 34,000 packets a second, too few for a new design of relays, receipts and doubt.
- **Another congestion control.** BBR's window was 16 to 65 segments on all links but one, and no socket had unsent bytes when we looked.
