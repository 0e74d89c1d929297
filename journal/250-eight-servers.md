# 250. Eight separate servers

## The question

On eight separate servers of 8 cores, does `peak` at 20,000 tasks a second for each (32,000 players) run with nobody refused, a median within
1.5 times [the floor's](155-the-floor.md) and a p99 within 1.25 times? Does it through `boss` too? And does a power cut of all servers under load lose nothing?

One machine cannot answer it. There, one packed cell holds 200,000 tasks a second with 12 threads. Here a server has 8 cores, so the default placement
must either hold 160,000 in one cell or split it, and the split of a full cell has been seen to collapse the throughput for seconds.

## The plan

Eight servers of 8 cores, and six loaders of 4. First one run each of the floor, the default placement and `--placement even`, while reading every node's `/status` and CPU.
Then three runs in turn with the floor, one of 4caf4877, `boss`, and the power cut with its audit. If 160,000 a second overloads the servers, `boss` and the power cut are run at the highest load that holds.

## The answer

**No.** At 160,000 a second every run refused tasks, and the best median was 28 ms, where the floor's was 9 to 13. No run of Unzoned at any load was within the tick. No answer was wrong, and the power cut lost nothing.
[A later build](#again-with-ad20665f) did not split in play, but missed the target too.

## The machines

Rented virtual machines (AMD EPYC, family 26), with etcd on the first server. The first server, which leads the packed cell, was often the worst. The hosts stole 9 to 22% of the servers' time on average, and 27 to 54% from the worst one in a run.
The network is a tunnel, which took about 1.5 cores of each server. A round trip under load took 4 ms or more. So **even the floor missed the tick** at 160,000 a second.
Each run has a fresh world with four accounts for each player, and is timed for 30 s after 15 s of warm-up.

## Every run

In the order in which they were made. The build is 6e68874c, unless another is named. A refused task counts as a wait that never ends, so a p99 of ∞ means that over 1% were refused or late.
Every run that finished passed the shrunken check and the audit. The floor has nothing to check.

| offered | what | seed | committed a second | p50 ms | p99 ms | refused | and in warm-up | CPU µs a task | stolen %: mean, worst |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 160,000 | packed | 1 | 160,055 | 37.9 | ∞ | 53,276 | 84,692 | 50 | 14, 39 |
| | even | 1 | 65,893 | ∞ | ∞ | 740,638 | 960,178 | 163 | 18, 41 |
| | floor | | 160,076 | 12.8 | 83 | | | | 22, 50 |
| | packed | 2 | 167,242 | 1,123 | ∞ | 1,238,894 | 792,830 | 47 | 11, 29 |
| | even | 2 | 131,616 | 8,725 | ∞ | 527,378 | 654,962 | 108 | 11, 34 |
| | floor | | 159,965 | 13.4 | 845 | | | | 22, 53 |
| | packed | 3 | **failed:** logins took 13 s, of 11 allowed | | | | | | |
| | even | 3 | 145,121 | 305 | ∞ | 481,748 | 537,716 | 97 | 15, 40 |
| | floor | | 159,999 | 9.4 | 63 | | | | 16, 45 |
| 80,000 | packed | 1 | 79,432 | 41.8 | ∞ | 171,091 | 2,338 | 93 | 13, 37 |
| | even | 1 | 80,059 | 22.1 | 136 | **0** | 57,784 | 120 | 16, 40 |
| | floor | | 79,948 | 8.3 | 39 | | | | 17, 39 |
| | even, 3 cells a node | 1 | 80,053 | 25.2 | 137 | **0** | 41,779 | 157 | 15, 46 |
| | 4caf4877 | 1 | 85,518 | 31.5 | ∞ | 66,575 | 430,218 | 160 | 16, 39 |
| 160,000 | 4caf4877 | 1 | 93,165 | ∞ | ∞ | 1,592,460 | 1,311,955 | 197 | 11, 48 |
| | packed, with 18 s to log in | 3 | 159,945 | 28.4 | 165 | 7,480 | 108,046 | 52 | 17, 46 |
| 40,000 | packed | 1 | 39,941 | 37.7 | ∞ | 68,529 | 0 | 125 | 14, 38 |
| | floor | | 39,994 | 6.5 | 22 | | | | 12, 27 |
| 69,000, `boss` | packed | 1 | 69,107 | 61.6 | ∞ | 85,240 | 1,361 | 55 | 9, 47 |
| 108,000, `boss` | even | 1 | 108,186 | 35.3 | 1,252 | 23,327 | 69,845 | 105 | 12, 38 |
| | packed | 1 | 108,335 | 22.8 | 100 | **0** | **0** | 57 | 17, 54 |
| 160,000 | even, 3 cells a node, 30 s of warm-up | 1 | 148,994 | 4,276 | ∞ | 414,352 | 972,020 | 139 | 13, 48 |

A run commits more than is offered when it works off the backlog of its warm-up.

Earlier, a3a50fab had one run of each at 160,000 a second, on quieter machines of the same size (6% stolen). The floor took 7.1 and 23.2 ms. Packed stayed in one cell, took 30 and 211 ms, refused 23,396, and passed its audit.
Even placement met [a panic](bugs/boarded-job-is-gone.md), which 6e68874c has cured: no node panicked in the runs above.

## What limits it

`bench/fleet/sample.py` read each machine's threads and cells every 2 s. No node used more than 3.4 of its 8 cores.

**Packed placement depends on one machine.** At 160,000 a second the one working cell was 83 to 99% busy, and the other seven servers only passed tasks on or followed.
With seed 2 it read 99% throughout, and never split. Gateways refused 64,000 tasks a second and the cell only 2,700, so we guess that the cell seldom looked behind.

**It split when it did not need to.** At 80,000 and at 40,000, the leader's host stole over a third of its time, the cell looked full, and the load was spread over eight cells, and over at least five.
Each split cost about nine seconds, with waits of seconds and most of those runs' refusals. One of the cell's followers had 2% stolen, but the lead stayed where it was.
So what packed placement holds here depends more on one host than on the load: it refused tasks at 40,000, and none at 108,000 with the boss. We found no load at which it reliably refuses none.

**Even placement runs at the pace of its slowest cell.** At 160,000, 38 to 44% of tasks waited for another cell, and a cell's thread was full at 20,000 to 29,000 a second on a good host.
With seed 1, the cell on the worst host was 99% busy at 2,000 to 7,000 a second, while most of the others were about half idle. Overload added waste: cells turned away 49,000 requests a second, and gateways sent 9,000 again.

**At 80,000 it holds, after a bad start.** It refused tasks for the first six seconds. Afterwards a quarter of tasks still waited for another cell, and 1,400 of the 16,000 players changed nodes every second.

**A wrong guess:** since most cores were idle, three cells on each node should hold more. At 80,000 that halved each thread's load, but cost 31% more CPU and gained no time. At 160,000 it was still overloaded.

## The power cut

Even placement at 80,000 a second, with an etcd of three on the servers. After 25 s all eight lost their power, and with it what they had not synced. They were started again about a second later, without their proofs, as after a reboot.

All were ready within 3.2 s of their start, and commits were back at the full rate within 4 s of the cut. 134,542 tasks were refused, and 6,756 were answered `unavailable`.
**The check of all 6,000,020 tasks and the audit passed,** and no task's fate was unknown. The report's time to recover is 22.6 s, but that waits for the tick, which the run missed before the cut too. It was one run.

## Again, with ad20665f

**The question.** 6e68874c split needlessly when a host stole time, and its one cell had only four threads. ad20665f has [a cure for the splits](176-splits-that-made-it-worse.md) and [better use of its threads](175-the-scheduler.md), both tried on one machine only.
Do they work on hosts that really steal time? Does the default placement now meet the target above, through `boss` too? And does a power cut of all servers lose nothing when the load is packed?

**The plan.** Machines of the same sizes. Three runs at 160,000 a second in turn with the floor, two at 80,000, `boss`, and the power cut. Splits are counted in the nodes' logs.

**The answer.** No run split while its players played, and the power cut lost nothing. **The target is still missed.** Every run at 160,000 a second refused tasks, and the best had 2.6 times the floor's median and 3.0 times its p99.

These machines had an older processor than the first eight (AMD EPYC, family 25), and 6e68874c was not run on them. So the two tables do not show what the six threads gain over four.
Players had 18 s to log in at 160,000 a second, and 11 s in the other runs of the table. Every run passed the shrunken check and the audit, and no node panicked.

| offered | what | seed | committed a second | p50 ms | p99 ms | refused | and in warm-up | CPU µs a task | stolen %: mean, worst, leader's | splits: in play, in the audit |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 160,000 | packed | 1 | 160,240 | 34.8 | 453 | 37,685 | 105,500 | 55 | 10, 28, 3 | 0, 1 |
| | floor | | 160,041 | 13.6 | 151 | | | | 18, 48 | |
| | packed | 2 | 113,688 | ∞ | ∞ | 1,683,157 | 977,718 | 61 | 16, 33, 33 | 0, 1 |
| | floor | | 160,110 | 13.6 | 54 | | | | 18, 27 | |
| | packed | 3 | 150,122 | 205 | ∞ | 1,086,709 | 404,289 | 58 | 11, 22, 17 | 0, 1 |
| | floor | | 160,107 | 15.3 | 213 | | | | 20, 48 | |
| 80,000 | packed | 1 | 80,037 | 32.7 | 87 | 1,635 | 79 | 74 | 14, 45, 24 | 0, 0 |
| | floor | | 80,034 | 10.5 | 50 | | | | 17, 47 | |
| | packed | 2 | 79,993 | 28.9 | 55 | **0** | **0** | 73 | 10, 24, 24 | 0, 0 |
| 108,000, `boss` | packed | 1 | 108,307 | 45.5 | 158 | **0** | **0** | 62 | 18, 41, 17 | 0, 0 |

`boss` had 16,000 players, as before. It was not tried on top of 160,000 a second, which fails by itself.

**The splits.** Below 160,000 a second, 6e68874c split in two runs of four. ad20665f did in none of four, counting the power cut. That is weak evidence: those splits came with over a third of the leader's time stolen, and these four runs had a quarter at most.
At 160,000, neither build split in play. The three splits in the table, each from one cell to eight, came about 3 s into an audit, which reads every object. 6e68874c also split after three of its runs had ended.

**One host sets the limit.** With 3, 17 and 33% of the leader's time stolen, the cell committed 160,000, 150,000 and 114,000 a second. It was 78 to 99% busy in the first case, and 99% throughout in the others.
The working cell's lead stayed on the first server in every run.

**The median is not a queue.** At 80,000 a second, the median `sail` was queued for 0.2 ms at most. It spent 12 to 13 ms on the way between its gateway and its cell, and 11 in the commit. The floor's whole wait was 10.5 ms.
Seven tasks in eight come in at another node than the leader's.

**Short bursts of refusals are unexplained.** With seed 1, all timed refusals fell within three seconds at 160,000, and within one at 80,000. The run below had such a second too, 40 s after its cut, with 1,422.

### The power cut, packed

As above, at 80,000 a second, but with the default placement. The servers were started again about 2 s after the cut.

All were ready within 5.2 s of their start. Commits began again 6 s after the cut, and passed the offered rate after 9 s, where even placement had needed 4. The cell then worked off its backlog at up to 167,000 a second, without a split.
427,097 tasks were refused, and 119,471 were late. The report's time to recover is 19.3 s. **The check of all 6,003,733 tasks and the audit passed.** It was one run.
