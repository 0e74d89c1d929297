# Links: no copies, no fixed second, and none kept in vain

**Entries.** A leader copied each entry three times for each follower: into Raft's protobuf, into the packet, and into the link's queue. An entry of 4 KiB or more is now a piece of a vectored write, from where it lies.
Only its checksum is still computed for each follower. The receiver copies it once, on the links' thread, since a slice would keep a whole read buffer alive for as long as the log does.
The gain was not measured alone. It is six copies of the log fewer on the thread that runs out first.

**Idle links.** Every node hears from every other at some time, and kept two sockets for each. A link that has carried nothing for 30 to 60 s now says so and hangs up. It must say so, since a receiver takes a hang-up for a crash.
A link that has ever carried replication is kept. Two followers have nothing to say until their leader dies, and a new connection first asks etcd, which may take 250 ms.

**Handshakes.** See [slow-handshake](bugs/slow-handshake.md). A timeout that doubles would have made a healed link wait for it. So quick calls go on as before, and one patient call runs beside them.

**An idle node** was measured, and is hardly changed. On a crowded machine, each of six nodes with three replicas took 4.3% of a core, in 28 threads:

| threads | % of a core | wake-ups a second |
|---|--:|--:|
| replicas | 2.0 | 266 |
| links | 1.2 | 254 |
| the main thread and the supervisor | 0.7 | 122 |
| gateways | 0.2 | 20 |
| all others | 0.2 | 50 |

The links' share follows the 105 packets that a node sent each second, most of them heartbeats. Sixteen of the threads never woke. We kept the door and the greeters apart, since that is what confines a flood of handshakes.
