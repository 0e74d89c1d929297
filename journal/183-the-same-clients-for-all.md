# The same clients for every system

**The problem.** The bank's servers and clients share 32 cores. The rivals' clients were bare sockets, at 13 to 15 µs a transfer. Unzoned's were its client library, at about 10 more, so a quarter of the comparison was between clients.

**The choice.** Unzoned's are now bare sockets too, which speak its whole protocol and retry after `busy`. They take 13 to 16 µs. The library is still timed, by `peak` and by `bench/features.sh`.

**One transfer in flight measures the kernel.** The sockets of both ends then take about 27 µs, so no system can be offered much over a million a second on this machine. `--in-flight` gives every system's clients several at once.
With sixteen, the driver takes 1.5 µs, and has offered seven million a second. The default stays one, since that is what players do.

| sixteen in flight, uniform, one run of 2 s | clients | thousands a second | CPU, µs | p99, ms |
|---|--:|--:|--:|--:|
| Aeron Cluster | 1,024 | 4,732 | 2.6 | 7.6 |
| Aeron Cluster | 4,096 | 4,511 | 2.7 | 21.8 |

So Aeron's 710,000 to 780,000 is the limit of its sockets, and its one thread can do six times that. A cell that takes microseconds for a transfer cannot match an array on those terms.
The floor made only 1,939 there, because it wrote each answer by itself. It now writes a connection's answers together, and makes 7,653, 7,401 and 8,502 with 2,048 clients, at 1 µs.
