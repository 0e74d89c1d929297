# catch-up-at-the-limit: a node took just over 40 s to catch up on 1.1 GB

No fault of the runtime was found, and nothing was changed. The documents promise no time.

## How it showed

Seed 95208 of the independent check, `heavy_writes --how hung`, at a load average of 105 on 32 cores. A node's disk hung while 1.1 GB were written. It was ready about 0.5 s after the 40 s that the check allows after any fault.
No answer was wrong, and the world went on meanwhile. Seed 49139 had taken 48 s at a load average of up to 290.

## Cause

The work takes most of the 40 s even when nothing goes wrong, and it is bound by the processor. That seed's logs are gone, but its notes say that no pull started over once the disk was well, and that no leader was elected.
The line was run twice more on 8199f8d, with the threads' times read from `/proc`:

| seed | load average | tasks of 450 KB | ready after | the node's CPU | of which compaction, which is one thread | that thread's wait for a core |
|---|--:|--:|--:|--:|--:|--:|
| 98533 | 39 | 3,300 | 30.7 s | 42 s | 17.9 s | 2.6 s |
| 98534, with all nodes held to two cores as the hang ended | 155 | 1,800 | 25.6 s | 19 s | 7.6 s | 12.1 s |

In both, each cell installed one snapshot. In the first, the node reported its threads moving again only about 5 s after the hang had been ended, as in 95208.
So a crowded machine adds enough to pass the limit, unless it also slows the writers, as in the second. That this is what happened in 95208 is an inference: the failure itself was not reproduced.

## Fix

None. The limit and the workload stay, so the line can fail again on a machine with several times more runnable threads than cores.

## Tests

That line. A pull that starts over has its own tests: see [useless-snapshot](useless-snapshot.md) and [handover-restarts-snapshot](handover-restarts-snapshot.md).
