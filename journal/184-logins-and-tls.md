# 300,000 logins, and what TLS costs

**Logins.** `peers logins` on one quiet 32-core machine: 20 nodes of 15,000 players, since a process may have only 20,000 files. Each player logs in, without TLS, commits one transfer and stays.
All were served after 7.2, 5.6 and 5.7 s. The nodes grew by 8.2 to 8.3 KiB for each, with its session on three replicas, and without the kernel's memory for its socket. The targets were 20 s and 12 KiB, so nothing was tuned.

**TLS at a light load.** `peak` with 2,000 players on three nodes, on six cores of a crowded machine, in turn. The second row is `cluster up --secure`: TLS everywhere, and signed tokens.

| | CPU for a task, µs | of which the gateways' |
|---|--:|--:|
| plain | 127, 131, 136 | 27, 30, 33 |
| TLS | 130, 124, 128 | 33, 32, 32 |

So TLS costs the gateways a few microseconds, which the noise hides in the total. At 45 µs a task that would be about a tenth.

**TLS at a heavy load is not shown.** With 24,000 players on six nodes of the quiet machine, all three runs with TLS were still in the overload of their cold start after 22 s. So was one plain run of three.
The generator was late in them too, by 45 ms to 3 s at its 99th percentile. We did not find out whether the servers or the generator gave way first.
