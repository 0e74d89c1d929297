# 300,000 logins, and what TLS costs

**Logins.** `peers logins` on one quiet 32-core machine: 20 nodes of 15,000 players, since a process may have only 20,000 files. Each player logs in, without TLS, commits one transfer and stays.
All were served after 7.2, 5.6 and 5.7 s. The nodes grew by 8.2 to 8.3 KiB for each, with its session on three replicas, and without the kernel's memory for its socket. The targets were 20 s and 12 KiB, so nothing was tuned.

**TLS at a light load.** `peak` with 2,000 players on three nodes, on six cores of a crowded machine, in turn. The second row is `cluster up --secure`: TLS everywhere, and signed tokens.

| | CPU for a task, µs | of which the gateways' |
|---|--:|--:|
| plain | 127, 131, 136 | 27, 30, 33 |
| TLS | 130, 124, 128 | 33, 32, 32 |

So TLS costs the gateways a few microseconds, which the noise hides in the total. At 45 µs a task that would be about a tenth.

**TLS in a spread world missed its target of 15%.** On the quiet machine, with 14,000 players spread evenly over six nodes, 5 s timed after 16:

| | CPU for a task, µs | p99, ms | the generator's CPU, µs |
|---|--:|--:|--:|
| plain | 206, 173, 172 | 24, 15, 15 | 49, 43, 43 |
| TLS | 213, 210, 208 | 22, 21, 20 | 104, 103, 102 |

That is 21% at the median. With 24,000 players, all three runs with TLS were still in the overload of their cold start after 22 s, and one plain run of three.

We had expected the records to be the cost. Much of it was the handshakes of 1,200 moves a second. `certs` made P-384 keys, its library's default, and `ring` has no fast code for that curve. It now makes P-256 keys, which match the exchange of keys.
With 1,000 players on the crowded machine, two runs each, the greeters went from 24 and 19% of a core to 11 and 14%, and the generator from 131 and 99 µs a task to 63 and 74. **The table has not been measured again since.**
