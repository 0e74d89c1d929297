# Longer rounds, for players who do not wait

**The problem.** `peak` with 3,000 players on three nodes should cost 80 µs a task, and cost over 100. Every profile was flat. But the cluster woke 28 times in each period of 2 ms, which held 30 tasks: the cost is an entry's, whatever is in it.

**The choice.** A leader makes an entry only if it has something to log, so a gateway's round of 4 ms halves the entries, with no change to the cell. A client that sends only when it is answered would get less done.
So rounds stay at 2 ms while over a third of reads come within 10 ms of their connection's last answer. `peak` should have about a twentieth. That threshold was chosen, and not measured.

One quiet 32-core machine, without link-time optimisation, in turn, 4 s timed after 4 or 8, with as many accounts as players. Each run below passed its shrunken check and its audit. `bench/threads.py` gave the parts.
The first runs of "before" had a noisy host, and are left out: 161 µs with 3,000 players, and an overload with 24,000. A mistake of ours lost the output of three runs with 24,000.

| µs a task | in all | replicas | handlers' threads | gateways | log | links | p50, ms | p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 3,000 players, 3 nodes: before | 103, 110 | 39, 41 | 5, 6 | 25, 28 | 16, 17 | 17, 17 | 5.0 | 8.3 |
| after | **92, 92, 80** | 29, 29, 27 | 17, 17, 14 | 21, 21, 19 | 10, 10, 10 | 11, 11, 10 | 7.5 | 10.1 |
| 24,000 players, 6 nodes: before | 57, 60 | 8, 9 | 15, 16 | 20, 22 | 3, 3 | 4, 4 | 8.6, 9.1 | 14, 16 |
| after | 54 | 8 | 15 | 18 | 3 | 3 | 11.9 | 18 |
| after, with TLS and signed tokens everywhere | 61, 60 | 8, 8 | 15, 15 | 23, 23 | 2, 2 | 4, 4 | 14.5, 14.0 | 22, 39 |

**It costs 2.5 to 3 ms at the median.** `--gather-us 500` gives that back. The bank, which is a closed loop, is unchanged: 394,000 to 410,000 a second before, and 396,000 to 417,000 after, with 8,192 clients.

"After" also prefetches each connection and its TLS state whole, writes a lone TLS record with `send` (`writev` was 3% of a gateway), and skips the table of movers in a packed world. None of those was timed alone.

**What we did not foresee.** A batch of twice the size is enough for the leader to wake its handlers' threads, though it is only a quarter busy. They took 11 µs more, some of which is work that left the leader.

**TLS** adds about 12% in the packed world, against one plain run. With 10,000 players spread evenly over six nodes, one run of each took 217 µs plain and 247 with TLS, of which the greeters had 2 and 11.
That is weak evidence: the generator had too few threads in both, and was late.

## What was not built

- **One encoding of an append for both followers, and one frame for all cells.** An entry is not copied, and a link already gets one write for each sender and round. Checksums were 3% of a thread that takes 0.5 to 2.5 µs a task.
- **Anything for the bank's path.** Its gateways spend 75% in the kernel, and no function of ours has 2%. [Both ends' sockets take 20 µs](225-many-sessions-on-one-task.md) at the least, so 1.5 million transfers a second would need 30 of 32 cores for TCP alone.
- **Threads that end when idle.** A node that could not start one again would hang its door or its store. Greeters after the first now start only when a crowd comes, and the allocator has one thread in place of four.
  An idle node with six replicas went from 40 threads to 36, of which 15 are the store's.
