# Stronger rivals

**The problem.** [Our peers](30-fair-peers.md) were PostgreSQL and Ignite, and we beat them five times over. That said little, since neither is what a studio in a hurry for speed would choose.

## Candidates

| system | outcome |
|---|---|
| Aeron Cluster 1.49.3 | Kept: a Raft state machine in Java, with a synced log, behind a TCP gateway that we wrote. |
| Valkey 9.1.0 | Kept, with its logic in C, I/O threads, and logs only on the two replicas. On six busy cores Lua made 23,000 a second, and C 20,000 to 33,000, so the choice of C rests on CPU: 37 to 46 µs against 47 to 54. |
| Redis 8.8.0 | Ran, at about Valkey's rate. One of the two is enough. |
| PostgreSQL | Kept, under READ COMMITTED, which was its fastest on every workload. |
| Ignite | Dropped. It was 7 to 20 times slower than PostgreSQL, and took most of a run's time. Its code is in 4caf4877. |
| Tarantool 2.6.0 | Its synchronous replication stalled in three of four tries. The fourth gave 12,000 to 14,000 a second. |
| TigerBeetle, FoundationDB, Dragonfly | No server in Debian or conda-forge. |
| SpacetimeDB 1.3.0 | Not built: it has a single node. |

**They do wait for two disks.** With 100 ms added to every sync on any two of Aeron's members, its median rose to 200 ms. Valkey's rose above 100 ms with two slow replicas. That was tried before Aeron's gateways batched, which changed nothing about its log.

## Aeron was not at its best

The first set-up sent each transfer as a message of its own. It made 265,000 to 300,000 a second, twice what Unzoned did on uniform transfers and twelve times on the hot account, and we set our targets by that.
But with a cheaper driver its rate went up and down from one step to the next, which is not how a system at a real limit behaves. Unzoned's gateway hands a cell many tasks at once, so we let Aeron's do the same.
A client still has one transfer in flight, on its own connection.

| 32 cores, thousands a second, three runs | uniform | Zipf | hot account | CPU, µs |
|---|--:|--:|--:|--:|
| a message for each transfer | 302, 443, 308 | 353, 321 | 465, 330 | 28 to 36 |
| up to 256 in a message (**kept**) | 721, 710, 781 | 752, 731, 764 | 708, 743, 772 | 19 to 20 |
| the same, with three threads for the media driver in place of one | 780, 688, 762 | 790, 733, 760 | 774, 657, 779 | 19 to 21 |
| [the floor](155-the-floor.md) | 1,002, 882, 948 | 984, 889, 952 | | 13 to 15 |

The first row is from another machine of the same kind, and one of its runs ended early, when the driver ran out of ports. The third row is no better than the second, and has a longer tail, so the simpler stays.
We had guessed that the media driver's one thread was the limit. With batches it is not.

**So one replicated thread gets within a quarter of the floor,** and most of what it spends is the clients' sockets. To be ahead of it on this machine, a server and its clients together have about 40 µs for each transfer.
It keeps no sessions and no store, and a second machine would give it nothing, so this is a bound on one cell more than a verdict on a cluster.
