# Batches take turns

**The problem.** [Batches](172-handlers-on-several-threads.md) left three kinds of work to the leader's thread: tasks that conflicted, tasks that waited for a loan, and the rest of any request with such a task. They were a twelfth of `peak`.
But each cost that thread 20 to 100 µs, since its code and its objects were in other cores' caches. A hot object paused the batches altogether, though its handler was only 23% of a transfer's 5.9 µs.

| design | outcome |
|---|---|
| The leader runs conflicting handlers again, and a second round of threads encodes | Not built. It wakes every thread twice, and each value crosses between cores twice |
| Lanes run while the leader goes on, with versions on every object | Not built. By estimate it gives 1.8 times, but every use of an object by the leader would have to be checked against the batch |
| **Each lane takes a turn under a lock, and runs its own conflicts again there** | Chosen. The objects are in that core's cache, and only handlers are serial |

## What each step gained

Single runs. Those marked quiet are from the idle 32-core machine, and the others from twelve cores of a crowded one.

| step | figure |
|---|---|
| Turns | A hot account: 169,000 transfers a second before, and 163,000 after, where the gateways then ran out of cores. With four in flight, 275,000. Quiet: about 190,000 within the tick before. After, 245,000 just outside it, but with more clients |
| A task that nearly always conflicts skips the snapshot | Not timed alone. Quiet, with the next step: 100,000 hits a second on one boss beside `peak`, with a p99 of 38 ms |
| A batch is sized by what it logs | Quiet, 200,000 of `peak` offered: 153,000 committed before, and 206,000 after |
| A lane tells a job what it lacks, and a later lane runs it | Jobs and loans went from a third of the leader's thread to a tenth |
| The first place (below), and threads that wake each other in a tree | Not timed on a quiet machine |

**The first place.** Half of `peak`'s conflicts were a `sail` that had read a sector which a `gather` had since written. Such a task can count as the batch's first, if nothing that it wrote has been used. The planted bug `trust-stale-reads` drops that
condition, and the simulator caught it at its 22nd seed.

## What was wrong

- **The bound on a batch counted whole objects.** It was full after 900 tasks, and the rest became jobs. So a backlog made the cell slower: 199,000 a second fell to 139,000. Small runs never showed it.
- **Ready jobs waited up to 4 ms for a batch.** That slowed every chain of loans, and a scenario about timers noticed. We first took that for a limit in placement, and lowered it, which did not help. Both changes are undone.
- **A slow hot handler ran twice.** A batch had two of them, of which one conflicted, and half is not "nearly always". At 0.8 ms each, 760 committed a second where 1,220 had. The first of a kind is no longer counted.
- **A period of 4 ms** in place of 2 gained nothing at 200,000 a second, and took 125 µs a task to 115 at 15,000. It was not kept, since a client that waits for each answer would pay for it.
