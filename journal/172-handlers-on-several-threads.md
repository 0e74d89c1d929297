# Handlers on several threads

**The problem.** After [the leader's rewrite](171-a-leader-that-waits-less-for-memory.md) a local task of `peak` still cost a real cell 8 or 9 µs, so one cell held about 110,000 a second. Twelve cells held little more, at 156 µs of CPU a task,
since a fifth of the tasks then need two cells. The plan was a pipeline in which only the handler is serial. But the handler and the objects that it waits for were 40% of the thread, so that could give 2.5 times at most.

| design | serial work for a task | outcome |
|---|---|---|
| Prepare and finish on other threads | about 4 µs, by the profile | Not built. Each value would also cross between cores twice |
| Run handlers ahead on other threads, and keep the usual path | about 4 µs, by the profile | Not built. Sessions, jobs and replies stay serial |
| **Run whole requests against a snapshot, then check and take them in order** | 2.4 to 2.8 µs, with conflicts and loans | Chosen |
| The same, while the leader takes the last batch | less | Not built. It needs a table that is read and written at once |

Nothing changes in the cell while a batch runs, so the check is one bit for each object: written since, or not. Whatever is out of the ordinary goes down the old path, so waiting, quotas and timers are written once.
The planted bug is `trust-stale-reads`. The simulator caught it at its 278th seed, and [the independent check](215-the-check-of-batches.md) caught the same fault on real processes in 12 s.

## What each step gained

`peak` with 20,000 players, and three nodes and the players on ten cores of a busy machine. One run each, so these show only the direction.

| step | tasks in batches | most in a second |
|---|--:|--:|
| a batch whenever 0.8 ms of work has queued | 22% | 104,000 |
| requests wait for the period, and make one batch | 55 to 70% | 118,000 |
| batches sized by their conflicts, and prefetch for all of a request's tasks | 87 to 92% | 157,000 |
| the leader spins while the last lanes finish | the same | 184,000 |

With eight threads and 32 cores, one cell committed 205,000 a second on the quiet machine, and 256,000 in one second on ours. About 6 to 9% of `peak`'s tasks conflict.

## What failed

- **A pause by a moving average.** Logins fail a batch, so batches paused, and each further try paused them again. No task ran in parallel in the first three seconds of a cold start. Only the last batch counts now.
- **One deadline for the whole batch.** A thread that woke late found it passed, and left its requests to the leader. Each lane has its own.
- **Threads that stay awake through a backlog** (commit cd743f85). A Zipf transfer cost 72 µs of CPU against 35, and no more committed. The host was noisy in both runs, so a quiet one might show a gain. Taken out.
- **Shrinking batches in a storm.** A hot object's tasks conflict at any size. Waking the threads then took a sixth of the leader's time, so the least size was doubled. That was not timed alone.

## What it costs

- A batch ends when its slowest thread does. On a noisy host, a cell fell to about 100,000 a second, which is no better than one thread.
- It does nothing for one hot object, and little for Zipf's law, where most tasks of a batch share an account.
- A handler that runs away on one of these threads takes its replica with it, as it does on the replica's own.

## The next bottleneck

At 180,000 a second the leader's thread spent 39% in its own lanes and on waking the others, 20% on tasks that conflicted or waited, about 11% on taking results, and the rest on loans, Raft and copies of the entry.
