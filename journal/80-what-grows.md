# What grows with the cluster

The design should hold at 1,000 nodes, and nothing had run on more than a few. We listed what in the code looked at all cells or all nodes, and then counted, before
changing any of it. [docs/reference/scale.md](../docs/reference/scale.md) has the counts as they are now.

## The simulator

Its clock moved a microsecond with each happening, and a second of 1,000 nodes has about a million. Its etcd, its check of health and its supervisor were each
quadratic. With those mended, and no recording, a run of 400 nodes takes two or three minutes, and one of 1,000 about seven, on a core of a busy machine.

## What we found

| | before | after |
|---|---|---|
| A node joins 400, or 1,000 | It never got a slot. A cell gave only if it had two to spare, and none had | 14 s, and 7.5 s |
| Loans a task, with 100 evenly busy cells that seldom meet (0.013 with 12) | 0.03. A cell that had not written counted as idle, so every cell thought itself overloaded, and sent players away | 0.012, by asking 16 random nodes |
| etcd, with 399 idle nodes, per node in 40 s | 207 KiB. Each node read the map whenever its watch timed out, and the planner read everything each second | 5 KiB |
| etcd, founding 399 nodes, per node | 28 MiB, in 95 s. Each registration made all others read the map, or try again | 2 MiB, in 23 s |
| etcd, one change of the map, per node of 399 | 360 KiB: once from the watch, and once by reading | 181 KiB |
| 999 nodes in one starved process, and one change of the map | Calls timed out, nodes began new leases, and each attempt read the map four times. 253 were still in touch after 20 s | One read an attempt, and a backoff that grows with the cluster. All had the map after 322 s, which is still bad. Before, we gave up after 200 s, so this is not shown to be better |

The second row is `scale 12 100 --calm --players-per-node 60 --tasks-per-s 10 --strangers 2`.

Some things cost time and no packets, so we changed them on reading alone. A leader's sweep, each login and the supervisor's tick walked all cells, and the
planner tried every node for every cell. The turnstile lets jobs give up their places while any peer is silent, and among hundreds of peers some always are. It now looks for a silent node on which
the waiting jobs pile up. Worlds of up to 32 cells keep the old rules for this and for shedding, which were tuned on them.

## What we suspected, and left

- **News of a leader goes to every node.** That is two or three packets a node for a crash, at any size, and it is why a failover does not wait for timeouts.
- **Receipts that travel alone, and tasks that must ask before they travel.** Together with all else, packets outside replication rise from 2.47 a task at 48 nodes to 2.59 at 1,000. To travel
  without asking would lend a session to a cell that may be dead.
- **Routes and channels for every cell:** a megabyte a node at 1,000 cells.
- **A report that names all nodes** is made only while a membership is on its way to disk.
- **Heartbeats.** An idle group could fall silent, and trust one heartbeat between each two nodes. But a node can be alive while one cell's thread is not, so the first task would
  have to wake the followers and then wait out an election timeout. We would save 3 KB a second for each cell, only in an empty world, and failover would have two paths.

## Not done

The map as many keys, or its changes as deltas, would make a change cost each node a constant. It would also undo the rule that any one node's copy can restore a wiped etcd.
