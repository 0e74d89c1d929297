# Why a packed task costs more than in 0.3

**The problem.** [Packed `peak`](541-the-figures-of-0.4.md) took 13 to 18% more CPU than in 92b0118b, and nobody had traced that. The fixes since ac1c0aa7 had not been timed either.

**The result.** The fixes added nothing that shows. The leader has become cheaper, and what has grown is the threads that pass on each entry. **The gap was traced, and not closed.**

## By thread

Six nodes on a quiet machine of 32 cores, delays of 2 and 1 ms, and 100,000 tasks a second for 10 s after 5. The builds took turns three times, and every run passed its check. These are the medians, in µs a task.

| | 92b0118b | ac1c0aa7 | c04590bb |
|---|--:|--:|--:|
| all, in the three runs | 71, 73, 73 | 76, 78, 74 | 77, 75, 80 |
| a task's median wait, ms | 18 | 14 | 15 |
| cells, their lanes and filing | 29.7 | 27.3 | 28.0 |
| gateways | 17.4 | 18.7 | 19.2 |
| the log | 6.7 | 8.9 | 8.5 |
| reading other nodes | 5.4 | 6.8 | 7.0 |
| the simulated network, which a real cluster has not got | 3.5 | 5.5 | 5.4 |
| writing to other nodes | 2.9 | 3.1 | 3.1 |
| checkpoints and tidying | 3.9 and up to 0.8 | 3.9 | 4.4 |

So the gap is 5%, and half of that is the simulated network. Three more turns, of 20 s after 30, agree: 92b0118b took 67, 71 and 69, and ac1c0aa7 74, 73 and 73, with the same threads grown.
The 13 to 18% were of 60 s after 30, in which 92b0118b took 62 to 67. We could not make so large a gap appear again.

## It is not the leader

Callgrind on `cells --scenario peak --players 4000`, as the difference between a run of 3 s and one of 1 s:

| instructions a task | 92b0118b | c04590bb |
|---|--:|--:|
| the leader's turns | 35,270 | 24,950 |
| with filing, the gateway and the players | 45,330 | 35,080 |

## It is wake-ups

At 4,000 to 5,000 tasks a second a cell already seals an entry in each period, so nearly all CPU goes by the period. In three pairs of runs in turn on a crowded machine, and one side by side, c04590bb's threads woke −1, 10, 26 and 19% more often.
In the pair that ran side by side it took 0.3 cores more, which would be 3 µs a task at 100,000 a second. The same three threads had grown: the log's, the reader and the simulated network's. The profile had no function to blame.

That fits [the quicker commit](440-a-commit-without-our-waits.md): more appends are under way, a poll sends in stages, an answer wakes its gateway, and those three threads take followers' turns. It bought 3 or 4 ms of each task's wait, and we left it. We did not switch its parts off one by one.

## What could be tried

In the model, a packed world of six cells seals 1,500 entries a second, and **1,000 of them are in the five cells that rest.** Nearly each of those is for one loan. At the 300 µs that an entry costs, that is 3 µs a task, or most of the gap.
Resting cells could gather loans for a few periods. But the tasks that wait for those are the slowest 1%, so it would be paid for in the p99. It was not built.
