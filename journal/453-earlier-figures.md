# Earlier figures

These are the tables that the manual had until [newer runs](452-one-machine-measured.md) replaced them. Each names its build. Those on one machine were built with thin LTO.

## Unzoned

**`peak` held 250,000 tasks a second within the tick in two runs of three, and 275,000 in none. The target is 300,000.** Aeron Cluster is ahead on every bank workload.

| target | result | |
|---|---|---|
| `peak`: 300,000 a second within the tick | 250,000 in two runs of three, as was 200,000. 100,000 in all three | missed |
| there, at most 3 times [the floor's](../docs/reference/performance.md#the-roofline) CPU, which was expected to be 45 µs | 56 µs, or 2.2 times, but overloaded. 2.5 times at 250,000, and 3.0 at 200,000 | the ratio is met, outside the tick |
| spread evenly: 250,000 within the tick | 100,000 in all three, and 130,000 in one | missed |
| 3,000 players: 80 µs a task | 118 | missed |
| more transfers than Aeron Cluster: uniform, Zipf, hot account | 0.66, 0.37 and 0.29 of its rate | missed |
| handlers of 200 µs commit no less than on 4caf4877, and spread within 5 s | 1.5 and 2.0 times as many. `uniform` starts at half of 4caf4877's rate, passes it by the fourth second, and still rises after the fifth | the rate is met |
| TLS and signed tokens everywhere: at most 15% more CPU | 7% by the medians. The pairs differed by −3%, 20% and 7% | met in two pairs of three |
| 30,000 players start at once, with delays of 4 and 2 ms: none is told `busy`, and within the tick from the third second | [One run on 6e68874c](252-storms-and-faults-measured.md#a-quiet-host) was late only in its first second. It refused 1,295 tasks in a new world, and none after a restart. Another, on a very noisy host, overloaded | missed |

The runs below are of ad20665f, in turn with 4caf4877. Rows with a ‡ are of 9bb33376, on another machine of the same kind, as is the floor at 250,000.
A † marks a run in which the host took more than a quarter of a core, on average. *Over* means that more than 1% of tasks were refused or not answered in time.

| `peak`: players | nodes | tasks a second | p99, ms | CPU, µs | the floor's CPU | 4caf4877: p99 | its CPU |
|---|--:|--:|--:|--:|--:|--:|--:|
| 3,000 | 3 | 15,000 | 12, 11, 13 | 118, 113, 132 | | 17, 13, 11 | 465, 440, 423 |
| 10,000 ‡ | 3 | 50,000 | 15, 14, 15 | 82, 71, 80 | | | |
| the same, with TLS and tokens ‡ | 3 | 50,000 | 15, 15, 16 | 80, 85, 86 | | | |
| 20,000 | 6 | 100,000 | 16, 16, 21 | 81, 75, 85 | | over, 157, over | 192, 185, 173 |
| 40,000 | 6 | 200,000 | 135†, 27, 38† | 73, 69, 74 | 24, 25, 24 | | |
| 50,000 | 6 | 250,000 | 42, 217, 36 | 65, 65, 65 | 26, 28†, 25 | | |
| 55,000 ‡ | 6 | 275,000 | over in all | 59, 61, 59 | | | |
| 60,000 | 6 | 300,000 | over in all | 56, 54, 56 | 26, 25, 24 | | |
| 20,000, `--placement even` | 6 | 100,000 | 22, 23†, 19 | 159, 159, 147 | | | |
| 26,000, `--placement even` | 6 | 130,000 | 37 (52 for one kind of task), 35, 55 | 142, 140, 140 | | | |

![Latency against load, on six nodes](../bench/results/peak/latency.svg)

| thousands of [transfers](../docs/reference/performance.md#the-rivals) a second, within the tick | now | clients | 4caf4877 | clients |
|---|--:|--:|--:|--:|
| uniform | 525, 514, 488 | 12,288 | 166, 160, 141† (late) | 4,096 |
| Zipf | 280, 302, 296 | the better of 4,096 and 6,144 | 57, 50, 47 | 1,024 |
| hot account | 239, 253, 214 | the same | 49, 38, 31 | 1,024 |
| handlers of 200 µs, 6 nodes: `local` | 78, 64†, 80 | 1,024 | 53, 53, 53 | 1,024 |
| the same: `uniform` | 75, 71, 77 | 1,024 | 38, 37, 37 | 1,024 |

- **These runs are short.** `peak` was timed for 10 s, where Tidefall's rules ask for 60. It had 10 s of warm-up, or 20 s from 50,000 players, two accounts for each player, and the shrunken check.
- Each bank client has one transfer in flight. Transfers were timed for 3 s, after 3 s of warm-up, or 7 s with the slow handlers.
- The runs were as root, so the threads of the one busy cell ran at nice −10. The rivals, the floor and 4caf4877 do not raise their priority. These runs do not show what that gains.
- The baseline, 03ca3dc, was not run again. [Its figures](157-figures-of-many-small-cells.md#the-baseline-beside-a-later-commit) are 278 to 283 µs a task with 10,000 players on 3 nodes.

[The journal](253-the-headline-figures.md) has the commands, and every run.

## Storms and faults

**With the default placement, most storms of 30,000 a second are within the tick or near it. Losing the busiest node at 100,000 a second costs 0.6 s if it is killed, and 0.7 s if it is paused.**
Those two are one run each of `bench/outages.py packed`, in which nobody was refused ([journal](365-a-leader-that-is-ready.md)). The tables below are from before followers kept their objects current, and before credits and anchors. They have not been measured again.

These are the rows of `bench/storms.sh`: 6 nodes, 20,000 players, and delays of 2 and 1 ms. The two rows with a ‡ are of 9bb33376. All others, and the plot, are of 6e68874c, which lacks later changes to placement and scheduling.
Each run had 8 s of warm-up, the shrunken check, and 10 s timed unless its row says otherwise. **Most rows have one run, and every run is shown,** but for [those on one very noisy host](252-storms-and-faults-measured.md#a-very-noisy-host), which all overloaded.
A † marks a run whose host was noisy. A p99 of *over* means that more than 1% of tasks were refused or not answered in time. [The journal](252-storms-and-faults-measured.md) has the flags and each run's figures.

| default placement | target | p99, ms: all | participants | bystanders | told `busy` |
|---|---|--:|--:|--:|--:|
| `boss` ‡ | within the tick | 28, 27, 30 | 27, 26, 29 | 29, 28, 31 | 0; 0; 0 |
| `auction`: settled in 39, 35 and 76 ms | the same, and settles in 50 ms | 31, 184†, over† | everybody | | 0; 0; 63,375 |
| `thrash` | within the tick | 28, 46, 40† | 27, 46, 40 | 28, 46, 40 | 0; 0; 0 |
| 150,000 hits a second: about 99,000 commit | all commit | over | over | 48 | 193,368, no bystander |
| 100,000 bids a second: about 62,000 commit | all commit | over | everybody | | 402,048 |
| 450,000 hits a second: about 107,000 commit | bystanders within the tick, and not refused | over | over | 59 | 372,956, no bystander |
| `untidy` | within the tick | 199 | 199 | 140 | 1,076 |
| `bursts` | the same | 133 | | | 0 |
| `roaming` | the same | 30 | 30 | 30 | 0 |
| `celebrities` | the same | 32 | 32 | 34 | 0 |
| `fickle` | the same | 30 | 30 | 31 | 0 |
| `friends` | the same | 27 | | | 0 |
| `plunder`: late, since `buy` alone just misses | the same | 40 | 40 | 38 | 0 |
| `decrees` | the same | 27 | 27 | 31 | 0 |
| `uniform` | the same | 23 | | | 0 |
| `crowd` | the same | 37 | | | 0, but 131,046 in the warm-up |

No object moved more than 27 times a second with either placement. The target is at most 50.

| default placement | target | seconds outside the tick | told `busy` |
|---|---|--:|--:|
| the busiest node is killed, at 150,000 a second and with 148,000 objects ‡ | 0.4 | 7, 5, 7 | 179,616; 119,585; 152,916 |
| paused | 0.4 | 6 | 138,431 |
| cut off | 0.4 | 8 | 150,492 |
| the boss's node is killed in a storm | 0.4 | 11 | 125,307 |
| paused | 0.4 | 13 | 168,422 |
| cut off | 0.4 | 6 | 90,289 |
| all syncs stall for 150 ms in an auction; 12 s timed | 1 | 1 | 0 |
| the busiest node stalls for 20 to 80 ms, three times a second, for a minute; 67 s timed | its leads move in 5 s | 6 | 54,426 |
| 600,000 tasks a second for 20 s, given up after 1 s: 263,000 commit; 30 s timed | 3 after it, and 90% of capacity commits | 1 after it | 782,207 |

The first six were timed for 17 s, and the node came back after 5 s. It led the cell that did nearly all the work, so 98% of sessions were affected, and the others left the tick too.
Only the best kill was back by the node's return, and it had no second stall. The capacity was not measured beside the surge.

![The p99 of each second, through a boss storm and a killed node](../bench/results/storms.svg)

| `--placement even`: every p99 is *over* | `boss` | `auction` | `thrash` | `untidy` | `uniform` | `crowd` | kill |
|---|--:|--:|--:|--:|--:|--:|--:|
| thousands offered a second | 128 | 130 | 130 | 138 | 100 | 100 | 150 |
| committed, counting the warm-up's backlog | 40† | 63† | 111 | 118 | 99 | 113 | 117 |

These were late before any storm or fault began, and bystanders were refused too. Six more rows overloaded on a noisy host, and the other twelve were not run.

## Many transfers in flight

With `--in-flight 16` and 768 clients, the sockets cost less and the gap is far wider:

| thousands a second | uniform | Zipf | hot account | CPU, µs |
|---|--:|--:|--:|--:|
| Unzoned, 9bb33376 | 480, 500, 508 | 294, 335, 359, all late | 311, 322, 285, all late | 10 to 14 |
| Aeron Cluster, two runs | 3,295; 3,565 | 3,471; 3,366 | 3,391; 3,442 | 3 |

## What `peak` leaves out

[These cases](../bench/peers/README.md#what-peak-leaves-out) ran on 9bb33376, with three nodes and 256 players who each wait for one operation before the next. **Each is a single run of one second,** on a new cluster.
Each client has one thread, which limits TypeScript to between 18,000 and 27,000 tasks a second. A case that ends with a push takes at least a tick.

| case | Rust: a second | p99, ms | nodes' CPU, µs | client's, µs | TypeScript: a second | p99, ms | client's, µs |
|---|--:|--:|--:|--:|--:|--:|--:|
| `object-100B` | 53,884 | 8 | 42 | 13 | 19,062 | 26 | 56 |
| `object-10KB` | 45,848 | 9 | 100 | 18 | 18,331 | 33 | 58 |
| `object-1MiB` | 4,162 | 337 | 2,341 | 41 | 2,948 | 543 | 134 |
| `others-10KB` | 44,174 | 9 | 66 | 17 | 22,084 | 22 | 48 |
| `others-1MiB` | 1,556 | 835 | 2,965 | 46 | 1,518 | 787 | 146 |
| `list-5000` | 23,477 | 16 | 794 | 18 | 16,965 | 32 | 62 |
| `rewrite-10KB` | 29,109 | 13 | 133 | 16 | 19,736 | 30 | 54 |
| `rewrite-1MiB` | 244 | 2,902 | 20,058 | 234 | 254 | 2,830 | 841 |
| `swap-200KB` | 805 | 1,978 | 5,658 | 405 | 490 | 841 | 1,821 |
| `id` | 30,229 | 13 | 306 | 18 | 17,954 | 30 | 59 |
| `timer-reset` | 48,250 | 8 | 44 | 12 | 27,217 | 19 | 39 |
| `timers-1` | 4,637 | 59 | 191 | 28 | 4,709 | 59 | 92 |
| `timers-100` | 2,140 | 188 | 1,859 | 42 | 1,511 | 207 | 181 |
| `map-50` | 43,935 | 9 | 53 | 18 | 23,004 | 27 | 46 |
| `map-100000` | 18,275 | 27 | 194 | 21 | 22,628 | 26 | 47 |
| `sorted-50` | 51,098 | 8 | 40 | 13 | 23,999 | 25 | 44 |
| `sorted-100000` | 22,081 | 25 | 150 | 16 | 24,184 | 23 | 44 |
| `queue-100B` | 43,014 | 10 | 52 | 18 | 22,940 | 28 | 46 |
| `queue-60KB` | 5,685 | 69 | 734 | 25 | 3,935 | 127 | 102 |
| `channel-100B` | 4,604 | 61 | 263 | 37 | 4,882 | 59 | 130 |
| `channel-16KB` | 4,659 | 64 | 491 | 47 | 4,644 | 66 | 174 |
| `channel-all` | 2,451 | 154 | 374 | 300 | 942 | 324 | 1,159 |
| `watch-100B` | 4,653 | 59 | 185 | 34 | 4,804 | 63 | 108 |
| `watch-200KB` | 3,025 | 147 | 1,116 | 148 | 1,041 | 523 | 1,164 |
| `watch-all` | 4,770 | 60 | 139 | 34 | 4,997 | 70 | 117 |
| `login` | 5,767 | 56 | 1,085 | 169 | 1,440 | 228 | 926 |
| `login-hooks` | 4,337 | 70 | 1,282 | 228 | 1,730 | 219 | 823 |

## On separate machines

**Twelve servers hold 120,000 tasks a second, but not within the tick, and 1.5 million is not reached.** These are Tidefall's `peak` on rented 8-core servers, by [bench/fleet](../bench/fleet/README.md).
Their hosts stole up to half of a server's time, so compare with [the floor](../docs/reference/performance.md#the-roofline). No run had its p99 within 50 ms. Each figure is one run of 30 s, or 10 s at full size.
The processors differ from one set of servers to another.

| servers | build | offered a second | [placement](../docs/concepts/placement.md) | committed a second | refused | p50 / p99 ms | the floor's |
|--:|---|--:|---|--:|--:|--:|--:|
| 8 | ad20665f | 80,000 | packed, two runs | 80,000 | 0 and 1,635 | 29 / 55 and 33 / 87 | 11 / 50 |
| 8 | ad20665f | 160,000 | packed, three runs | 114,000 to 160,000 | 38,000 to 1.7 million | 35 / 453 at best | 14 / 54 at best |
| 8 | 6e68874c | 80,000 | even | 80,000 | 0 | 22 / 136 | 8 / 39 |
| 8 | 6e68874c | 160,000 | even, three runs | 66,000 to 145,000 | 480,000 to 740,000 | overloaded | 9 / 63 at best |
| 12 | 6d194780 | 120,000 | even, two runs | 120,000 | 0 | 29 / 250 and 31 / 171 | 7 / 98 and 7 / 63 |
| 12 | 6fc2ca1e | 120,000 | even | 123,000 | 165,000 | overloaded | 7 / 63 |
| 12 | 6d194780 | 240,000 | even, two runs | 227,000 and 220,000 | 900,000 and 1.1 million | overloaded | 10 / 707 and 11 / 282 |
| 40 | 6e68874c | 120,000 | even | 120,000 | 0 | 19 / 123 | not run |
| 40 | 6e68874c | 300,000 | even | 216,000 | 790,000 | overloaded | 10 / 262 |
| 40 | 6e68874c | 1,500,000 | even | 66,000 | 6 million | overloaded | failed |

Packed placement, the default, depends on one machine: it committed 160,000 a second when that had 3% of its time stolen, and 114,000 with 33%.
On twelve servers, 38% of tasks waited for another cell, and a task cost 150 µs. A round trip took 7 ms, of which the nodes' own queues had under 1. With even placement, players who all start at once are partly refused for four to eight seconds, also at loads that then hold.
Only 6d194780 balances cells by their threads' time. In the earlier builds the slowest host set the pace.

On eight servers, packed, `boss` at 108,000 a second refused nobody, with a p99 of 158 ms. A power cut of all eight at 80,000 a second lost nothing, with either placement. Commits were back at that rate after 9 s packed, and 4 s even.
At 120,000 a second on forty servers, `thrash` and a killed node refused nobody, and a lost zone refused 1,644 tasks. `boss` and `auction` overloaded it.
Every run passed its check and its audit, except the last in the table, which left too many tasks unanswered for a verdict. The journal has every run, on [eight](250-eight-servers.md), on [twelve](362-twelve-servers.md) and on [forty](251-full-size-on-separate-machines.md).

**Predicted, not measured:** in proportion to eight servers, 1.5 million would need 150. That is arithmetic, not simulation, and it overstates what forty committed by 85%. We expect no number of machines to hold it.

## Twelve and forty servers, with 0.4

Tidefall's `peak` with default settings, on rented 8-core servers. Players came in over 10 to 20 s, and each row is one run, timed for 12 to 20 s a little later. All of Unzoned's passed the shrunken check and the audit. The twelves are three sets, always in the same order.

![Tasks committed against servers](../bench/results/fleet/servers.svg)

| servers | build | offered | committed | refused | p50 / p99 ms | stolen %: mean, worst |
|--:|---|--:|--:|--:|--:|--:|
| 12 | 0.4 | 240,000 | 239,563 | 0 | 32 / 178 | 12, 39 |
| 12 | 0.4 | 240,000 | 240,395 | 0 | 40 / 347 | 13, 38 |
| 12 | 0.4 | 240,000 | 240,092 | 0 | 34 / 297 | 8, 24 |
| 12 | before its last fix | 240,000 | 249,237 | 97,304 | 116 / over | 12, 32 |
| 12 | before its last fix | 240,000 | 228,936 | 204,077 | 150 / over | 14, 46 |
| 12 | before its last fix | 240,000 | 240,569 | 0 | 24 / 122 | 7, 16 |
| 12 | before its last fix | 240,000 | 239,000 | 12 | 35 / 367 | 9, 23 |
| 12 | before its last fix | 240,000 | 209,284 | 69,824 | 148 / over | 10, 28 |
| 12 | before its last fix | 240,000 | 221,570 | 94,262 | 62 / over | 13, 39 |
| 12 | the floor | 240,000 | 240,112 | 0 | 9.8 / 1,313 | 10, 37 |
| 12 | the floor | 240,000 | 240,169 | 0 | 7.7 / 285 | 8, 38 |
| 12 | the floor | 240,000 | 240,128 | 0 | 7.4 / 34 | 6, 16 |
| 40 | before its last fix | 250,000 | 251,293 | 0 | 25 / 315 | 12, 38 |
| 40 | the floor | 250,000 | 249,858 | 0 | 6.2 / 43 | 10, 35 |
| 40 | 0.4 | 400,000 | 402,840 | 11,244 | 28 / 901 | 10, 40 |
| 40 | 0.4 | 400,000 | 399,484 | 11,483 | 26 / 699 | 10, 49 |
| 40 | before its last fix | 400,000 | 397,843 | 4,214 | 34 / 1,278 | 9, 29 |
| 40 | before its last fix | 400,000 | 394,054 | 50,855 | 45 / 6,488 | 9, 41 |
| 40 | the floor | 400,000 | 399,822 | 0 | 7.7 / 68 | 11, 47 |
| 40 | before its last fix | 800,000 | 462,315 | 1,547,678 | over | 11, 56 |
| 40 | the floor | 800,000 | 799,577 | 0 | 15 / 3,387 | 9, 47 |

Rates are tasks a second, and one above the offered rate includes a backlog. *Over* means that more than 1% were refused or not answered in time. The last fix limits how many players are sent to one node.

- **No row holds its load** by our rule: nobody refused, a median of at most 1.5 times the floor's, and a p99 of at most twice. The best median is three times the floor's.
- **The most that a server commits falls from 20,000 a second on twelve to 12,000 on forty.** The target is a fall of a fifth at most.
- **The bottleneck is the packets of the slowest few servers.** Half of all cores stay idle. A server whose host is slow, or which has taken over a slow one's cell, has round trips of 400 ms or more, and tasks everywhere wait for its objects. [The journal](551-where-the-time-goes.md) shows where the time goes.
- **Storms and faults lost nothing.** Before the last fix, forty servers at 250,000 a second went through [growth, three storms, a kill, a freeze, a backup, a lost zone and a power cut](553-storms-and-faults-on-forty.md). The kill and the freeze cost no refusal, and the affected players waited about a second at most. Servers that joined under load took little of it.

TLS and a world larger than `--memory` had [one run each on an earlier build](552-each-change-on-rented-servers.md), which committed 240,000 on twelve and refused some. Eighty servers and the full world have not been run. The project's first version lacks these tools, and was [compared only on one machine](157-figures-of-many-small-cells.md#the-baseline-beside-a-later-commit).

