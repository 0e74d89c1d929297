# Idle cells quiesce

**The problem.** An idle cell [cost about 15 ms of CPU a second](188-limits-for-a-packed-cell.md#idle-cells), and sent 80 packets. A thousand nodes are to run on 32 cores, and most cells of a packed world are idle.
On this machine a wake-up alone costs about 45 µs, so only fewer of them can help.

| option | why not |
|---|---|
| One heartbeat for each pair of nodes, in place of one for each cell | A node leads one cell by default, so there are as many pairs. And a node that lives does not show that a cell's thread does |
| No heartbeats at all | A follower that is cut off would go on saying that it is counted. Operators stop another node on that word |
| **One heartbeat in 900 ms, and no ticks or sweeps between two** | Chosen. That word lasts for 1.5 s, so readiness, the vigil and strikes needed no new rule |

Only the last was built. **So an idle cell still sends 4.4 packets a second,** where the aim was none.

A cell quiesces after 3 s without an input, an entry or a packet of its leader's, and only while all members are well. One with a dead member stays awake until that is replaced.

## What it costs

If an idle cell's leader is paused or cut off, and nobody needs the cell, its followers notice after up to 1.3 s. A request that reaches a follower starts the usual 300 ms, and [a link that has fallen silent](231-a-shorter-failover.md) starts an election at once.
The upkeep that sends idle guests home looks at 32 keys for each heartbeat, until it finds one.

A node used to call itself cut off after 300 ms without a packet. Now it must first have sent something, and then probes the nodes that share its cells.

## What it gains

Three idle nodes shared three cores of a crowded machine, for one run of 9 s each. These are ms of CPU a second, for all three.

| threads | 3 cells | 24 cells |
|---|--:|--:|
| the cells' | 2.7 | 16.1 |
| the links' | 8.7 | 16.8 |
| all | 49.9 | 73.2 |

**So an idle cell costs 1.1 ms a second.** With 24 cells, all three nodes [took 323 to 382 before](188-limits-for-a-packed-cell.md#idle-cells), though not in turn with these runs.
What is left is the node's own 15 ms: about 300 wake-ups a second, of the supervisor, the main runtime, a gateway, and several threads that poll.
