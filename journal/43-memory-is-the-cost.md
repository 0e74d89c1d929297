# What a task costs is mostly memory

With the load [even](41-the-world-was-clumping.md), `peak` cost 159 µs a task at 100,000 a second, and 92 of those were in the cells' threads.
The top of the profile was the allocator, and then four hash tables. All were waiting for memory.

| change | why it should help | measured | |
|---|---|---|---|
| jemalloc in place of mimalloc | A write frees an old version that it has just read, and allocates a new one of the same size. jemalloc hands that warm block straight back. mimalloc takes the next of a page, which is cold | 159 to 135 µs; cells 92 to 75 | kept |
| Titles apart from claims | A loan and its return touched the table of all guests four times on each of six replicas. Now only a move does | With the next row, cells 62 µs at 140,000 a second. The rate rose too, so this overstates it | kept |
| Committed entries entered in batches, and the overlay's index built in one tight loop | Nobody waits for them, and misses of the cache overlap | Lookups in the overlay fell from 3.6 to 1.9 µs | kept |
| Slices of 0.7 ms, not 2, and four entries in flight, not two | A commit that arrives during a slice waits for its end | A commit took 3.1 to 4.7 ms, against 4.0 to 5.9 | kept |
| Beats of 4 ms (`TRIAL_PULSE_US=4000`) | Half the wake-ups | 102 against 104 µs at 160,000 a second, and the cold start drained in 26 s, not 12 | dropped |
| No compression of the log | 3 µs a task | 109 µs against 106 to 114, on an idle machine | dropped |
| Fat link-time optimisation | | 110 µs, likewise, for a much slower build | dropped |
| Three cells a node, or two gateways | Fewer wake-ups | 111 and 114 µs. Three cells were too few for 150,000 a second | dropped |

mimalloc is in `470f9e8`.

## Huge pages stall

Threads stalled for 5 to 40 ms a few times a second. Most of the samples in those stalls were in the kernel, clearing a fresh huge page, which took 5 to 7 ms on
these virtual machines. The log's memory is freed at each checkpoint and needed again within seconds, so the allocator now keeps what is freed for two minutes. The heap still grows
during a node's first minute, and still stalls then. We did not touch the whole heap at the start, which would cost every small cluster seconds and gigabytes.

## Where it stands

At 160,000 tasks a second, in µs a task:

| cells | gateways | the log | checkpoints | sockets between nodes | all servers | the load generator |
|--:|--:|--:|--:|--:|--:|--:|
| 56 | 23 | 7 | 9 | 10 | 104 | 30 |

That is 21 of 32 cores, and with so many short bursts threads already wait 10 to 19% of the time for one. 250,000 a second would need all of them at this cost, and
we have not found how to reach 80 µs. Over half of a gateway's time is the kernel's, for one read and one write a task. In the cells, the handlers with their encoding take 16 µs,
and nothing else takes more than 9.
