# Where the time goes on twelve and forty servers

## The questions

1. With default settings, do twelve servers hold 240,000 tasks a second, and forty 800,000? If not, where does the time go?
2. Offered twice what they can serve, do they commit no less?

One machine has neither the cores nor a network, and the targets name these sizes. **The size is forty servers, and not the full eighty:** we go up a size only when the last holds, and neither did.

## The answers

1. **No.** At best twelve had 24 ms at the median and 122 at p99 with nobody refused, which is 3.3 and 3.6 times the floor's. The rule allows 1.5 and 2. Forty committed 462,000 of 800,000, and refused some even at 400,000.
2. **Yes, from 400,000 to 800,000,** in one run each: 394,000 and 462,000. We did not offer 1.6 million.

[The page on scale](../docs/reference/scale.md#on-separate-machines) has every run of 63c41a55, which this page measures, and of its late fix. [Earlier builds' runs](552-each-change-on-rented-servers.md) reached 625,000 on other hosts.

## The table

One run in each column, by `bench/fleet/run.py`, which reads `/proc` and `/metrics` on each machine at both ends of the timed part. The dozen is the best of three. Three figures are **half / 90% / the last** of the machines.

| | 12 servers, 240,000 offered | 40, 400,000 | 40, 800,000 |
|---|--:|--:|--:|
| **Against the limit** | | | |
| committed a second | 240,569 | 394,054 | 462,315 |
| the floor's | 240,128 | 399,822 | 799,577 |
| a task's wait, p50 / p99 ms | 24 / 122 | 45 / 6,488 | 12,280 / 30,654, of those answered |
| the floor's | 7.4 / 34 | 7.7 / 68 | 15 / 3,387 |
| cores busy on the median server, and under the floor | 3.5, 2.2 | 3.2, 1.9 | 3.5, 2.3 |
| **Phases, s** | | | |
| nodes are ready | 3.6 / 3.6 / 3.6 | 4.1 / 4.2 / 4.3 | 3.6 / 3.6 / 3.8 |
| loaders have seeded | 7.5 / 8.1 / 8.2 | 23 / 24 / 24 | 22 / 25 / 26 |
| loaders have all answers, where the least is 53, 58 and 53 | 54 / 54 / 55 | 60 / 60 / 60 | 74 / 74 / 75 |
| loaders have audited | 6.4 / 7.4 / 7.4 | 8.6 / 9.3 / 9.9 | 14 / 16 / 16 |
| **A server's 8 cores, at half / 90%** | | | |
| computing | 1.0 / 1.1 | 0.8 / 0.9 | 1.2 / 1.3 |
| of that, in its cells | 0.55 / 0.57 | 0.51 / 0.55 | 0.70 / 0.76 |
| sending, in the node | 0.35 / 0.37 | 0.26 / 0.31 | 0.27 / 0.31 |
| other programs, nearly all the network's tunnel | 2.0 / 2.1 | 2.0 / 2.1 | 1.8 / 1.9 |
| disk | 0.51 / 0.58 | 0.34 / 0.39 | 0.41 / 0.49 |
| stolen by the host | 0.6 / 1.0 | 0.6 / 1.6 | 0.4 / 1.9 |
| idle | 3.9 / 4.3 | 4.1 / 4.6 | 3.7 / 4.3 |
| **A server's waits, mean ms** | | | |
| round trip | 6.5 / 7.4 / 7.9 | 7.4 / 14 / **493** | 13 / **583** / **948** |
| commit | 7.0 / 8.4 / 9.5 | 7.8 / 11 / 61 | 10 / 22 / 108 |
| sync | 0.6 / 0.8 / 0.8 | 0.5 / 1.0 / 2.0 | 0.6 / 1.8 / 6.6 |
| **What a task waits for in the cluster, ms: typical, slowest 1%** | | | |
| the way to its cell | 4.0, 16 | 6.4, 261 | 36, 1,424 |
| its session's earlier tasks | 0.2, 33 | 2.6, **2,522** | 95, **5,487** |
| its cell's thread | 0.5, 0.6 | 0.2, 0.1 | 0.5, 11 |
| objects in other cells | 2.0, 39 | 10, 286 | 79, 1,125 |
| its commit | 8.3, 11 | 11, 63 | 27, 65 |
| share of tasks that wait for an object | 22% | 35% | 48% |

The last block averages each kind of task's figure, by how many were sent. It leaves out the way between player and gateway, and a refused task's earlier tries. The cores' rows are ranked apart and overlap a little, so they do not add up to 8.

**How the limit was counted.** It is [the floor](155-the-floor.md), measured on the same servers straight afterwards: one packet in and one out for each task, three objects changed, and two of three disks synced. It has no task that needs two servers.
At 20,000 tasks a second the floor takes 0.4 cores itself, but keeps the tunnel's busiest program 0.7 to 0.9 busy. So we reckon that these servers can do little more than the target, though we did not push the floor further.
We are at 3.3 times its median on twelve, and at 58% of its rate on forty.

## Why the last were last

The loaders finish each phase together, so the tail is among servers, and there it decides everything: any task may need an object on the slowest, and a session's next tasks wait behind that one.

- **A slower machine.** The worst host of forty stole 41 and 56% of its time, and of the two bad dozens 32 and 46%. Three of forty were shunned in each run. One that lost only a quarter was not, and had a round trip of 410 ms.
- **More work, which is our own doing.** A shunned node's cell goes whole to another server. Load is evened by how busy each *cell's thread* is, so that server takes twice its share, and players then move to it.
  At 400,000 two such servers, on sound hosts, had 6,400 players where the median had about 2,000. They sent 44,000 and 52,000 packets a second against 21,000, and had round trips of 460 and 490 ms. **Nearly every refusal of that run was at one of the two.**
  In both bad dozens one server sent 60,000 packets a second, and its tunnel dropped 3,000 to 6,000.
- **Waiting for others.** At 800,000 the median server's tasks took 693 ms and the worst one's 788, though the median round trip was 13 ms. Six servers with round trips over 200 ms held up all forty.

## A late fix: fewer players for such a server

2b0c01a6 sends a node that leads several cells only a part of their players, and none to a node whose own answers are late. Does that help? Three dozens each ran these in turn, at 240,000 a second, timed for 12 s. The figures are p50 / p99 ms, and refusals.

| | first dozen | second | third |
|---|--:|--:|--:|
| 63c41a55 with `--no-player-moves` | 67 / over, 46,167 | 47 / 299, 0 | 51 / 372, 0 |
| 63c41a55 | 35 / 367, 12 | 148 / over, 69,824 | 62 / over, 94,262 |
| 2b0c01a6 | 32 / 178, 0 | 40 / 347, 0 | 34 / 297, 0 |
| a quarter of an hour before, 2786ff00, from before these pages' changes | 348 / over, 162,619 | 53 / 707, 0 | 38 / 601, 0 |

The last row refused 81,000 to 312,000 more in its ramps, and 2b0c01a6 at most 3,333. So once the ramp was over, 63c41a55 was no surer than that older build. Each is one run, on hosts that stole 5 to 18%.

On forty at 400,000 it was mixed. 2b0c01a6 had 28 / 901 ms and 26 / 699, with 11,244 and 11,483 refused. 63c41a55, between the two, had 34 / 1,278 with 4,214 refused. The mean round trip fell from 45 ms to 11. The storms, the faults and 800,000 were not run again.

## What stands in the way

The servers mostly wait: half of their cores are idle in every column.

1. **Nothing limits one server's packets,** but for that late fix. Placement should count a server's network as it counts a cell's thread, and a shunned node's load should be dealt to many. This is the next thing to build.
2. **Delay makes more work.** From the first column to the third, the tasks that wait for an object double, and a cell's time for a task goes from 28 to 61 µs. At that price one thread is full at 16,000 a second, so 800,000 needs the tail cured first. [Two cells a node](552-each-change-on-rented-servers.md#forty-servers) did not help.
3. **The median cannot reach 1.5 times the floor's here.** Our commit alone, 7 ms, is the floor's whole wait, since we send 29,000 packets a second into a tunnel that [is full at about that](550-what-the-network-charges.md). We have not run on a network without one.

All of these pages' clusters took 632 core-hours.
