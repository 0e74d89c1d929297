# What holds a leader's memory beside a slow follower

In [the last check](254-the-check-after-the-last-fixes.md), two runs of `heavy_writes` took a leader to 724 and 711 MiB. Its budget was 256, and the stage allows 708.

**The excess is the log that a leader keeps in memory for a follower that pulls a snapshot. On 298533c1, `--memory` does not limit that.**

## The measurement

Ten players write up to 1.5 GB on three nodes, and one node's syncs are slowed. The folders were in memory, and everything ran on four cores, in an optimized build of 298533c1 without LTO.
A scratch copy of the stage wrote on past the limit. In the last three runs, a scratch build logged each log's size in `Supply::truncate`, and started as many threads as on 32 cores. Each row is one run.

| syncs slower by | the two leaders' peaks, MiB | their logs' peaks | the rest |
|---|---|---|---|
| 300 ms, as in the stage | 376, 367 | not logged | |
| the same, and the allocator keeps no spare pages | 276, 280 | not logged | |
| 300 ms | 431, 446 | not summed; 23 in one cell | |
| 100 ms | **790**, 516 | **367**, 144 | 423, 372 |
| 30 ms | 690, 679 | 267, 264 | 423, 415 |

In the last two, memory was still rising when the writes ended.

We first suspected the allocator, which keeps freed pages for two minutes. That is about 100 MiB, and part of the stated overhead.
The stage's own 300 ms did not reach the limit on four cores, so we have shown the cause of a like excess, and not of those very two. They wrote about twice as fast.

## Why it grows

A cell may keep as much log as it has sent of the snapshot. After a snapshot that came too late, it may keep twice the log that this fell short of as well, up to 1 GiB.
At 300 ms the follower was still storing a first snapshot of 22 MB when the writes ended, and had fallen 247 MB short. A second would have been allowed about 500 MB.
So a follower that is somewhat slow costs more than one that is very slow.

[The manual](../docs/reference/configuration.md#memory) stated that allowance. But it is for each cell that a node leads, and as large as the cell. So in a world that is larger than memory, one slow disk could use up the memory of both sound nodes. We read that, and did not drive it so far.

## The options

| option | cost |
|---|---|
| Limit the whole allowance to a share of `--memory` | A few lines. A follower that needs more catches up only once the load falls |
| Read the kept entries from the log on disk | A new way of reading, and room on the disk |
| Have the stage allow for the log | It would hide the risk, so the stage's bound is unchanged |

The second was built later: see [memory-over-its-bound](bugs/memory-over-its-bound.md).
