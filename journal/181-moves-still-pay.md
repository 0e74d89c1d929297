# Moving players still pays

**The question.** A task from a remote gateway now costs little more than a local one. [Moving players](102-players-beside-their-cell.md) has code in the gateway, the protocol and three clients. We expected to delete it.

`peak` with 10,000 players, spread evenly over six nodes of one cell each, with 2 ms on each round trip and 1 ms on each sync. One quiet 32-core machine, 4 s timed after 10, in turn. Every run passed its shrunken check and its audit.

| moves | beside their cell | CPU, µs | p50, ms | p99, ms | the generator's CPU, µs |
|---|--:|--:|--:|--:|--:|
| on | 94% | 160, 168, 161 | 11.1, 11.7, 11.2 | 32.2, 36.7, 32.5 | 37, 38, 36 |
| off | 16% | 164, 178, 177 | 13.8, 14.5, 14.6 | 33.3, 35.4, 35.5 | 30, 34, 33 |

**It stays.** It gains 3 ms at the median and 2 to 9% of the CPU, and a large world is always spread. The 99th percentile gains nothing that these runs show. A packed world gives no hints, so it pays nothing.
The cells were those from before their rewrite, and TLS was off.

One thing changed. In a surge that the cells refused, the gateway did not count as overloaded, and went on giving hints. Each move resets a client's window. Now it gives none for a second after a cell's refusal.
