# Splits that made it worse

**The problem.** A spread `peak` costs three or four times the CPU of a packed one, and a loaded world that has been split is not gathered again. So a needless split is the worst thing that placement can do. It did so in three settings:

| setting | before the split | after it |
|---|---|---|
| A host that kept 4 to 10 of the machine's cores waiting | Two runs that stayed packed did 136,000 a second | Seven did 19,000 to 48,000 |
| The busy node is killed at 150,000 a second | A p99 of 38 ms | It had not recovered after 13 s |
| [Eight servers](250-eight-servers.md), where the leader's host stole 35%, at 80,000 a second | The thread was 66 to 95% busy | 171,091 tasks refused |

**The cause** is one. The forecast compares the measured time of a task with a fixed price for crossing cells. Whatever slows the thread for other reasons makes its tasks look dear, and dear tasks are worth spreading.
We reproduced it by stopping each node for 55% of the time, in steps of 2 ms. The cell split once its rate had fallen to 73,000 a second.

| what slowed the thread | now |
|---|---|
| It had no core | The cell reports the rates that it would have on a core of its own, from the thread's CPU clock. Stopped for 70% of the time, a cell that did 60,000 a second reported 130,000 to 230,000, and stayed whole |
| A new leader fills its cache: 29 µs a task, against 4 later | That time is not counted, unless the cache drops as much as it takes in |
| Small batches use their threads badly. A cell read 53% at 150,000 a second, and about 80% at 300,000 | A batch counts for what it would take at full load |
| The disk was behind | That counts only if more cells bring more disks than they add to the logs. Spread, `peak` logs five times the bytes. We never saw this one cause a split |

The four were not measured apart. The first two have unit tests. A thread's CPU clock leaves out stolen time only if the guest's kernel accounts for that.

## Not built

- **Undoing a split that commits less than one cell did.** That would cure every cause, known or not. But gathering stops once the cell looks full, and would leave the world half spread.
- **Handing the lead to a follower on a quieter machine,** before any split.
- **Taking all warm objects into the cache at once.** A successor needs 3 to 4 s to reach its rate, and by estimate this would save a third of the time to recover. The target is 0.4 s.
