# A commit without our own waits

**The problem.** A commit took 7 ms where its round trip and its sync take 4.5. A crossing task is up to seven commits in a row, so [even a calm second](361-the-late-second.md) had a p99 of 47 to 52 ms.

## The waits

Reading the path from a sealed entry to its letters showed five. Two lie outside what the metrics call a commit, so nobody had seen them.

| wait | cure |
|---|---|
| A. What had committed left only at the end of that turn, after its handlers | A poll has stages, and its driver sends after each |
| B. A sealed entry left only after the turn's filing | The same |
| C. A replica had one append under way. So [the log waited for each replica's turn](105-a-commit-near-its-floor.md) before its next sync, for up to a fifth of one, and a leader was often in the middle of a turn | Up to eight appends are under way, if each only lengthens the log. The log's wait is deleted |
| D. A follower's thread was woken twice for each entry, only to pass it on | The reader and the log's thread take those turns themselves |
| E. An answer waited for its gateway's next round, up to 4 ms | Mail wakes a gateway between rounds, at most once a millisecond. It reads no sockets then |

## What each gained

`bench/spread.py peak` with 16,000 players on a quiet 32-core machine: six nodes, delays of 2 and 1 ms, no link-time optimisation, the cells of 396b0642. The variants took turns within each run, for half a second each, and these are the medians of their turns.
There were three runs. In one the host took six cores and every variant was overloaded, so each cell has the other two. [The switches and the script](440-trials.patch) are a patch to a draft of ebb732bb.
A task's time is the mean from its admission to its answer, and leaves out its wait for the round that reads it.

| | task, ms | over 25 ms, % | commit, ms | writes a task | wake-ups a task | CPU, µs |
|---|--:|--:|--:|--:|--:|--:|
| none | 16.8, 19.0 | 14.5, 23.8 | 6.9, 7.8 | 0.39, 0.37 | 1.20, 1.10 | 145, 160 |
| A | 15.5, 15.8 | 8.6, 9.5 | 6.5, 6.8 | 0.46, 0.45 | 1.24, 1.19 | 146, 149 |
| B | 16.3, 16.8 | 12.2, 14.0 | 6.7, 7.1 | 0.39, 0.39 | 1.18, 1.13 | 139, 148 |
| C | 15.4, 15.8 | 8.9, 9.8 | 6.0, 6.4 | 0.41, 0.41 | 1.17, 1.13 | 136, 145 |
| D | 16.3, 16.6 | 12.0, 13.8 | 6.7, 6.9 | 0.39, 0.40 | 1.03, 1.01 | 138, 137 |
| E | 15.2, 15.8 | 12.4, 15.2 | 6.9, 7.2 | 0.39, 0.38 | 1.25, 1.18 | 141, 148 |
| **all five, and a sender that merges batches** | **13.1, 13.5** | **6.0, 6.8** | **5.8, 6.2** | 0.42, 0.42 | 1.12, 1.07 | 142, 146 |
| those, and a leader's own append waits up to 1.5 ms for company | 12.8, 12.8 | 5.0, 4.9 | 5.8, 5.8 | 0.43, 0.43 | 1.13, 1.10 | 142, 144 |
| those, and a busy leader writes its appends itself | 13.2, 13.1 | 6.1, 5.6 | 5.9, 5.9 | 0.45, 0.46 | 1.14, 1.09 | 149, 147 |

"None" came first in each lap and had the slowest syncs of the second run, so take its first figure. The last two rows were dropped. One gains 2 to 5%, but the store would have to know who leads. The other costs the leader's thread 2 or 3 µs a task.

- **A task is a fifth quicker, and costs about the same.** D takes 6 to 8 µs off the replicas' threads, and puts 2 or 3 on the two that stand in. E costs the gateways 2.
- **A costs a fifth more mails,** since letters and hints no longer leave together. [The next entry](441-packets-and-wake-ups.md) takes that back where the network is slow.
- With all that had landed by ebb732bb, others' work included, one run at 100,000 tasks a second had a median of 13 ms and a p99 of 34, at 113 µs a task.

## What is left

A commit takes 5.8 ms, of which the round trip is 2.45 and the sync 1.85. Most of the other 1.5 should be the wait for a sync that is under way, since a sync is as long as a beat, and the handlers of the turn that seals the entry. We did not time those two.
Syncs that overlap would remove the first. But a start tells a torn write from damage by the rule that only the last can be torn, so that was not tried.

## Short time slices

With no core idle, a thread that wakes waits for the end of another's time slice, about 3 ms. Since Linux 6.12 a thread may ask for a shorter one, and then goes first. The reader, the senders and the log's thread now do.
The six nodes and 10,000 players were held to 14 cores of a machine that was busy with builds, and the variants took turns in one run:

| | round trip, ms | sync | commit | task |
|---|--:|--:|--:|--:|
| three variants without | 4.2 to 4.5 | 3.3 to 3.6 | 11.9 to 13.2 | 32 to 40 |
| slices of 0.2 ms | 3.1 | 2.8 | 10.6 | 28 |

It can gain nothing while cores are idle. Leaders and gateways keep their slices, since they work for long, and the threads that they start would inherit them.

## Outages

Each is one run on the quiet machine, and nobody was refused.

| | build | back within the tick, ms | longest wait, ms |
|---|---|--:|--:|
| spread `peak` at 70,000 a second: a kill | 396b0642 | 500 | 337 |
| a pause | | 1,400, but under 60 ms from 500 on | 439 |
| a planned handover | | | 173 |
| the boss's node is killed, at 59,000 a second | ebb732bb | 600 | 396 |

That spread world had a p99 of 49 to 60 ms before each fault, which blurs the times to be back. The targets are 500 ms for a kill, 700 for a pause and 150 for a handover's longest wait. Nothing was changed for them.
The packed world's handover at 100,000 a second, which [took 305 ms](365-a-leader-that-is-ready.md), has no new figure: the one run lost 24% of its time to the host, and was outside the tick before any fault.
