# Tasks in one buffer, and gateways that share threads

**The problem.** [The last work on the gateway](135-a-lean-gateway.md) left it at three or four times the floor. A cell that runs a transfer in a few microseconds needs a million a second brought to it and taken back.

**How it was measured.** A cell would have hidden the rest, so a trial patch answered each transfer where it would enter the cell's inbox. Sockets, gateways and links were real, on three nodes.
Nothing ran or was stored, so **these are the limits of the way there and back, and no figures of the product.** One quiet 32-core AMD EPYC machine, three runs in turn.

| | before: thousands a second | CPU, µs | after: thousands a second | CPU, µs |
|---|--:|--:|--:|--:|
| 2,048 clients, one transfer in flight | 626, 614, 609 | 14.8 to 15.6 | 648, 645, 651 | 19.2 to 19.4 |
| 12,288 clients | 586, 602, 576 | 15.8 to 16.4 | **925, 889, 935** | 17.7 to 18.3 |
| 1,024 clients, sixteen in flight | 4,070, 4,234, 3,935 | 2.4 to 2.6 | **6,957, 6,218, 6,902** | 2.6 to 2.8 |

"Before" already has step 1. In the second row the driver takes 15 µs more, so the machine is full. The floor makes 880 to 1,000 there, at 13 to 15 µs, and it also syncs.
The CPU for each transfer rose, probably because twice the threads share real cores and have smaller rounds. In the first row that buys little.

With real cells, `peak` with 3,000 players on three nodes went from 258, 231 and 260 µs a task to 261, 217 and 211. With 10,000 spread over six it went from 166, 171 and 167 to 160, 168 and 161. Those runs had 6 and 10 s of warm-up, and had not settled.

## The steps

All but the rates above are from six cores of a crowded machine, in turn.

| step | by itself |
|---|---|
| 1. A packet's tasks, or its replies, are one buffer, read where they lie | Not measured alone. It is there for the leader, which now frees one buffer for a whole round |
| 2. Twice the gateways, on as few threads as the load needs | The rise in the rates above: nine threads had been full. At 10,000 tasks a second, gateways took 35 to 38% of a core in place of 42 to 48, and woke 1,600 to 2,000 times a second in place of 5,100 to 6,400 |
| 3. A request is written straight into its buffer, with no clone of its tasks | Nothing that we could resolve: 2.4, 2.6 and 2.5 µs became 2.7, 2.5 and 2.5 |
| 4. A round's connections are fetched in short loops, for answers too | The same: 16.6 and 19.7 µs became 19.4, 18.2 and 16.7. The first touch of a connection went from 7 or 8% of the thread to 6 or 7 |

## Wrong guesses, and what was not built

- **We had blamed allocations, hashing and timers.** With sixteen in flight, all of a gateway's own code takes 1.3 µs for a task, with its three allocations and all its lookups. With one in flight the same code takes 5, and the kernel 12.
  The difference is caches: a round's system calls push out what its first half had fetched. So a slab and a timer wheel could gain a few tenths of a microsecond, and were not built.
- **Letting the last gateway of a round write for all** would have needed no moving of gateways. But their timers fire further apart than a light round lasts, so few rounds would overlap. Not built.
- **Moving connections between threads** would also merge their packets. A gateway is named in every request and feed, so it is far simpler to move it whole.

What is left is the kernel's 12 µs for a read and a write.
