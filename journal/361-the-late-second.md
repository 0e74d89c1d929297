# The late second

**The problem.** A settled spread world at 100,000 tasks a second had a late second every few seconds. We suspected checkpoints, compaction, page faults and tables that grow.

[A trial](360-trials.patch) noted every turn of a thread that took over 8 ms, with its time in the kernel, its page faults and its sleeps. The machine and the load are [the last entry's](360-what-a-task-costs-outside-its-leader.md). There were three causes.

## 1. Deleting the log

With a quiet host, the only long turns were the log's syncs: 103 in 20 s, against one of a leader. In a late second all six nodes' syncs took 10 to 35 ms at the same instants, since they share a disk. What else was under way then?

| run | slow syncs | checkpoints: during those, and on average | purges of the log: likewise |
|---|--:|--:|--:|
| 100,000 a second | 738 | 0.59, 0.62 | **0.57, 0.11** |
| again | 1,282 | 0.78, 0.65 | **0.63, 0.12** |
| again, overloaded | 1,643 | 1.28, 0.95 | **0.41, 0.15** |
| 60,000 | 22 | 0.27, 0.28 | **0.77, 0.05** |
| packed, 200,000 | 137 | 1.21, 1.51 | **1.60, 0.09** |

So **it is not the checkpoint,** which was our first guess, but what follows it. About 150 MB of files are deleted together, the file system is mounted with `discard`, and the syncs wait behind that. With the world in memory there were 4 slow syncs.

A script deleted four files of 36 MB beside a thread that synced, three times each way, on a busy machine:

| | took, ms | syncs meanwhile | their mean, ms |
|---|--:|--:|--:|
| at once | 60 to 88 | 3 or 4 | 18, 28, 25 |
| **in steps of 4 MiB, with rests** | 580 to 900 | 79 to 112 | 5.4, 5.4, 6.3 |
| in steps of 1 MiB | 1,600 to 2,500 | 220 to 321 | 5.9, 6.0, 6.6 |

So a deleted file now stays open, and is cut down in steps: `store/src/log/shrinking.rs`. The folder is synced first, or a power cut could bring back half a file. To write over old files would spare the disk more, but [then players' bytes lie past the log's end](../crates/store/src/log/survey.rs).
**The cure was timed only by that script.** No cluster has been run with it and without it, so we cannot say that the late seconds are gone.
Files of objects still go at once, one at a time. So do the log's files from before a restart, which are not open for writing.

## 2. Fresh memory

On a machine that has just booted, one page fault stopped the links' reader or a follower for up to 60 ms. [That was known](43-memory-is-the-cost.md#huge-pages-stall), but its cure did not work as we thought:

- jemalloc gives any free stretch of 8 MiB back to the kernel at once, whatever its decay. A truncated log leaves many.
- It does not cut a small block from a free stretch that is over 64 times as large, and takes fresh memory instead.

Both are now turned off, the first only for a node with huge pages. A thread that nobody waits for also keeps 8 MiB touched in each arena, while the log grows: `node/src/heap.rs`.

| the first run on a fresh machine | timed, s | the reader: turns over 8 ms, and their ms in the kernel | followers: likewise | stolen |
|---|--:|--:|--:|--:|
| before | 20 | 121, 769 | 240, 1,355 | 18% |
| after | 36 | 13, 9 | 8, 34 | 9% |

That is one run of each, on two machines. **Later runs on the same machine had no such stalls, with the thread or without,** so the cost is the hypervisor's, in backing a page for the first time. It matters to a new machine's first minutes.
It costs 0.8 µs a task then, and 280 MB at each busy node. A node that logs under 5 MB a second never starts the thread.

## 3. Stolen time

With 4% stolen, leaders had 221 long turns in 20 s, and spent half of that time without a core. With 0.2% they had one. No table's growth showed.

Even a second without any stall had a p99 of 47 to 52 ms. That is as long as seven commits, and a commit took 7 ms where its round trip and sync take 4.5.
