# Joins, leads and restarts in a few rounds

Each of these had a limit for the whole cluster, where it needed one for each node. The times are from `bench/nodes.py` on a quiet machine of 32 cores, one run each.

## A join

A new cell took what one other had to spare at a time, often one slot: 152 changes and 44 s at 100 nodes.

| option | verdict |
|---|---|
| Every cell gives its surplus at once | Not built. A hundred cells would each send at `--move-rate` to one, and the map would gain a run for each |
| **Eight give at once, each at least an eighth of a share** | Chosen. A giver may end up an eighth short, which was tolerated already. The next join takes from others |

A join now takes 6.6 s at 100 nodes and 7.7 s at 400, of which five are the wait for more nodes. A scenario then failed, since a cell that retired gave its runs to other cells than they had come from. They now go back to their neighbours.

## Leads

One moved every 5 s, which is 44 minutes for a zone of 400 nodes with four cells each. Now each node gives and takes one in that time. A node that is short may share no cell with one that has too many, so leads move along the shortest chain between the two.

## Opening

The planner remembers which cells have been whole. It waits again for one that has been founded afresh, or of which a live node says that it has no data. A disk that is lost while its node is down is not seen, and counts as a loss just after the opening.

## A rolling restart

A turn is the nodes of one zone that share no cell. That needs no case for two zones, or for a cell that is crowded after an outage. 400 nodes took 33 s.

## News of leaders

With all of that, a returning zone of 400 nodes still had no leads after 60 s, and the logs had 70,000 calls that got no answer. Each new leader told every node, and each replica without one told every cell. The handshakes starved the heartbeats, which brought more elections.

| option | verdict |
|---|---|
| No news before the world opens | Tried. 400 were founded in 16 s, but the zone's return failed as above |
| **Above 64 nodes, news goes only to nodes that have been sent something else** | Chosen. The leads were back in 39 s. That run also had links that close when unused, and followers that sleep between heartbeats, so the gain is not this rule's alone |

A node that was not told finds the leader by trying the next replica, after 250 ms. The simulator has no links, so it does not run this rule, and failover above 64 nodes under load was not measured.

## A power cut

One `recover` already took all cells. But it named one missing node in each run, and asked every node about 32 cells at once, which is 32,000 sockets at 1,000 nodes. With 9 of 400 missing, all others were ready 36 s after they were started.
