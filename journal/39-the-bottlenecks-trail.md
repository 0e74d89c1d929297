# The bottleneck, from one place to the next

The target was 250,000 tasks a second on one machine, at 80 µs of CPU each. **We missed it by a factor of more than two.** This is
the trail. Figures are from a 32-core Xeon that was often shared, unless they say otherwise. [The performance page](../docs/reference/performance.md)
has the figures of record.

| the limit | how we knew | what we did | after |
|---|---|---|---|
| Wake-ups | 800 µs a task at low load, and a quarter of that at high load | [Beats](37-beats-and-cells.md); one wake-up for each link and round | 280 µs at 30,000 a second, 145 at 80,000 |
| Too many loans | 40% of tasks waited, where an oracle has 17% | [Households](36-where-tasks-and-objects-go.md) | 27% |
| Checkpoints | 2,301 bytes written for each task on each node | [Write only what changed](33-checkpoints-write-what-changed.md) | 96 |
| Contention under a backlog | Recalls rose fiftyfold, and the backlog never drained | [The turnstile](38-the-turnstile.md) | It drains at about 130,000 a second |
| Hot objects in different cells | `celebrities` collapsed | Keep them together, whatever the load | p99 of 52 ms |
| The boss's thread | It was 98% busy at 26,000 hits a second | Visitors run without pinning; loans do not linger for their own player | about 29,000 |
| **Everything a little** | Below | Nothing yet | |

The trail goes on in entries [41](41-the-world-was-clumping.md), [42](42-trails.md) and [43](43-memory-is-the-cost.md). The last row above was a wrong guess.

## Where it stood

At 100,000 tasks a second a task costs about 140 µs:

| | share |
|---|--:|
| leaders | 46% |
| gateways | 17% |
| followers | 13% |
| sockets between nodes | 12% |
| the log, and checkpoints | 11% |

On a leader, handlers with their decoding and encoding take 30%, deltas and writes 10%, mail coming in 11%, sending 10%, and entering
its own committed entries 9%. No single function has more than 7%. What they share is that they wait for memory. Looking up a task's five keys
in the books takes 2.6 µs, so about 250 ns for each miss of the cache, on a virtual machine whose nodes hold gigabytes. Our estimate of 10 µs for a
local task was made for warm caches, and 20,000 players' objects are never warm.

## What we would try next

None of this is built.

1. **Make a loan cheaper.** A visiting task takes three loans, each logged on both sides and entered four times on each: about 35 µs of the
   hot cell's thread in all. One letter for a household would be a third of the work, and is what 30,000 hits a second with room to spare needs.
2. **Take the committed books off the leader's thread.** It has entered every op already, and needs the second set only for checkpoints.
3. **One table for a key's claim, value and pins,** fetched for a whole beat's tasks before any runs, so that misses overlap.
4. **Patch bytes in place.** A write copies an object's unchanged kilobytes once and compares them once.
5. **Start warm.** For its first four seconds a cold world commits at less than half its later rate, and the backlog takes over ten to drain.
