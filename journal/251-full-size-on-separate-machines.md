# 251. Full size on separate machines

## The question

Do 40 servers of 8 cores hold 300,000 players, or 1.5 million tasks a second, by either placement? Do they through the three storms, a killed machine and a lost zone?

One machine cannot answer it: its 32 cores are full at a fraction of that load. Eight servers cannot either, since the share of tasks that need two cells, and the packets for each task, grow with the number of cells.

## The plan

Ask once for 40 servers of 8 cores, 40 loaders of 4 and a machine for etcd. If they are not to be had, take the largest cluster that is. Raise the load by each placement until tasks are refused, and then run the storms and the faults at a load that holds.

## The answer

**No, by more than a factor of ten.** Forty servers held 120,000 tasks a second with nobody refused, outside the tick. The most that they committed was 216,000 a second, when overloaded. Offered 1.5 million, they committed 66,000 and 55,000.
No node panicked, and no check found a wrong answer, but one full-size run has no verdict.

## The machines

All 81 were to be had. They were an older processor than [the eight servers'](250-eight-servers.md) (AMD EPYC, family 25), with the same tunnel. The hosts stole 12 to 18% of the servers' time, 30 to 54% from the worst server, and up to 70% from the worst loader.
The servers were in three zones, with one cell each. The build was 6e68874c. **Each row is one run.** A p99 of ∞ means that over 1% were refused or late.

## Peak

Each in a fresh world. The first three had four accounts for each player, and were timed for 30 s after 15. The last three had 300,000 players, and Unzoned's had 40 million objects, shrunk.

| offered | what | committed a second | p50 ms | p99 ms | refused | waited for another cell | CPU µs a task | check and audit |
|--:|---|--:|--:|--:|--:|--:|--:|---|
| 150,000 | packed | 196,857, with its backlog | 86 | ∞ | 68,377 | 46% | 241 | passed |
| 300,000 | even | 216,203 | 4,350 | ∞ | 785,699 | 45% | 242 | passed |
| 300,000 | floor | 300,059 | 10.0 | 262 | | | | |
| 1,500,000 | even, 10 s after 5 | 65,607 | ∞ | ∞ | 6,052,796 | 83% | 903 | **no verdict** |
| 1,500,000 | floor, 10 s after 5 | **failed:** a loader had 203 tasks unanswered | | | | | | |
| 1,500,000 | even, 4 s after 1 | 55,214 | ∞ | ∞ | 4,844,936 | 90% | 1,083 | passed |

Packed placement spread its load during the warm-up, refusing 111,000 tasks in the first second, and had not recovered when the timed part began. It was not tried at a higher load.
At 300,000, one cell on a host with 32% stolen was 98% busy or more for 35 s, while most others were near 50%.

### The collapse at full size

The world was seeded in 25 s, and all 300,000 players were logged in within 3.8 s. Commits rose to 60,000 a second in eight seconds, and stayed between 58,000 and 87,000 for the two minutes that the players waited.
12.5 of 22.5 million tasks were then unanswered, which is too many for the check. So a second world was played for only five seconds, after an audit had read it. Its 7.5 million tasks took 94 s to answer, and passed the check and the audit.
The loaders fell behind too, by 29 s and 5 s at p99, and the floor failed, so these machines may not carry that load for any system. In the first run:

- For each commit there were 5.4 abandoned attempts, 3.1 loans, 3.9 requests turned away by a cell, and 8.9 packets.
- The median cell was only about half busy, and most of the time one to three cells were over 90%.
- **Noise does not explain the worst cell.** Its host stole 9%. It was 99% busy for 100 s, with at most about 550 tasks a second in the samples. Each second it received 23,700 letters that it already had, dropped 5,800 packets, and counted 20,400 recalls against 2,600 loans.
  We guess that the other cells' resending keeps a slow cell down. That was not tested.

All players start at once here, with their objects at their home cells. A load that rose over minutes might settle better. It was not tried.

## Storms and faults

Even placement and 24,000 players, which is 120,000 tasks a second. A storm adds 30,000. The six runs were made in this order in one world, of 10 million full-sized objects, or about 50 GB.
200 GB would have taken 23 of the 24 GB on the fullest disk. **The runs were checked together: all 31,030,247 tasks and the audit passed.**

| | warm-up and timed, s | committed a second | p50 ms | p99 ms | refused | and in warm-up | CPU µs a task |
|---|--:|--:|--:|--:|--:|--:|--:|
| `peak` | 20, 30 | 119,946 | 19.2 | 123 | 0 | 32,339 | 326 |
| a server's node is killed for 15 s | 12, 35 | 119,973 | 19.0 | 128 | 0 | 38,662 | 324 |
| `boss` | 10, 20 | 124,404 | 54.9 | ∞ | 180,898 | 36,010 | 336 |
| `auction` | 10, 20 | 101,659 | 2,433 | ∞ | 452,056 | 50,422 | 409 |
| `thrash` | 10, 20 | 149,893 | 24.9 | 189 | 0 | 49,575 | 305 |
| a zone's 14 nodes are killed for 20 s | 12, 45 | 120,046 | 22.5 | 634 | 1,644 | 34,110 | 294 |

Every run refused tasks for its first four or five seconds. In `boss`, the bystanders' p99 was 1,045 ms, and 2,489 of their tasks were refused.
The lost zone cost a tenth of one second's commits, but the slowest 1% of that second's tasks waited 6.8 s. Its refusals came later, from five seconds after the zone was started again.
The nodes got SIGKILL and their machines stayed up, so connections closed at once. A machine that falls silent takes longer to notice.

## Predicted, not measured: the machines for 1.5 million

**This is arithmetic on the runs above, and not the simulator.** No method predicts those runs well.

| method | 8-core servers for 1.5 million | against the runs that were made |
|---|--:|---|
| The manual's old rule: 200 µs a task, doubled | 75 | It gives 160,000 a second on eight and 800,000 on forty. Those were overloaded at 160,000 and at 300,000. |
| In proportion to the 80,000 that eight held by even placement | 150 | It gives 400,000 on forty, which committed 216,000 at most. |
| A power law through the commits under overload: 132,000 on eight (the median run), and 216,000 on forty | about 21,000 | It is fitted to those two points, so they do not test it. The worst run on eight would make it 550. It gives 3.3 times what the full-size run committed. |

So 150 is a lower bound at best, and 21,000 is more cells than a world can have. **We predict that no number of machines holds 1.5 million with this build.**
Cores are not what is short: the servers used under two of their eight. From 26 to 90% of tasks wait for another cell, so the slowest cell sets the pace, and more machines bring more chances of a slow one.
The two clusters had different processors, and quiet machines on a real network would do better, by an amount that we do not know.

## What went wrong with the tools

Two series of `run.py` were started one after the other on one port. The first machine leaves last, so most of the others read its old board and gave up, and the cluster stood idle for five minutes. They now wait for it, and `bench/fleet/test_lockstep.py` tests that.
The short full-size run first got a wrong start time, so nobody played. That is why its world had been audited before it.
