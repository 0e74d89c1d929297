# One machine, measured

All runs are on otherwise idle virtual machines with 32 cores of an AMD EPYC, a fresh one for each section or so, and passed their checks. Unless it says otherwise, a build is plain `--release`, and a run has six nodes with delays of 2 and 1 ms.

## 92b0118b and ead5dc2f

This was the manual's table. *Over* means that more than 1% of tasks were refused or not answered in time, and a † marks a turn in which the host kept the cores waiting for over 20 s.

| | target | now | 92b0118b |
|---|---|--:|--:|
| spread `peak`, 100,000 a second: p99, ms | 50 | 33, 35†, 33† | 47, 50, 141† |
| its median, ms | | 13, 13, 13 | 17, 18, 29 |
| its CPU, µs | 80, at 250,000 | 114, 116, 113 | 122, 120, 160 |
| its tasks that wait for another cell | 20% | 18, 18, 18% | 23, 23, 26% |
| all its players start at once: seconds with a p99 over the tick | 3 | 3, 3†, 3† | 10, 8, over 12† |
| tasks refused then | 0 | 337; 7,945; 0 | 105,038; 74,121; 167,138 |
| spread `boss`, 79,000 a second: p99, ms | 50 | 114, over†, 41† | 109, 121, over† |
| the busiest node of spread `peak` is killed: back within the tick, s | 0.5 | 0.3, 0.7†, 0.7† | 1.3, 1.1, never† |
| tasks refused then | 0 | 0; 0; 0 | 2,644; 0; 74,780 |
| packed `peak`, 100,000 a second: p99, ms | 50 | 21, 29†, 34† | 25, 26, 28† |
| its CPU, µs | no more than before | 73, 90, 102 | 69, 69, 71 |
| the same again, on a quiet host: p99, ms | 50 | 65, 23, 22 | 31, 26, 27 |
| its CPU, µs | no more than before | 80, 74, 80 | 77, 73, 76 |

- **The runs are short,** where Tidefall's rules ask for 60 s. Spread `peak` was timed for 10 s after 12, `boss` and packed `peak` for 8 s after 6, and the kill came after 11 s.
- The second run of spread `peak` and the third of `boss` count as late, though all tasks together were within the tick: each kind of task must be.
- The commands are `bench/spread.py peak`, `boss --players 10000` and `packed`, and `bench/outages.py peak kill`. The killed node had about 28,000 objects.
- The runs were as root, so the threads of a busy cell could raise their priority.

Both were played by the newer load generator, with seeds 1 to 3. In the six turns the host kept the cores waiting for 2, 4, 3, 38, 50 and 21 s, beginning with the old build's, so the new one had the noisier host in two pairs of three.
What the table leaves out:

| | 92b0118b | ead5dc2f |
|---|--:|--:|
| `boss`: committed, of 79,000 | 78,802; 78,888; 63,340 | 78,938; 69,079; 78,754 |
| its median, ms | 26, 27, 126 | 19, 92, 18 |
| its refusals | 0; 0; 65,307 | 0; 49,726; 0 |
| its CPU, µs | 135, 137, 184 | 147, 183, 144 |
| the kill: the longest wait, ms | refused, 565, refused | 273, 624, 447 |
| the p99 before it, ms | 50, 50, over | 33, 111, 47 |
| packed `peak`: median, ms | 17, 17, 18 | 14, 16, 18 |

Packed `peak` seemed to cost up to 44% more CPU, so we ran three more pairs, on a host that was quiet. It cost 1 to 5% more, and its median was 14 ms against 18. One run had a late second, which we did not trace.

## 92b0118b and b017be1d

Three runs each in turn, on a noisy host.

| | 92b0118b | b017be1d |
|---|---|---|
| spread `peak` at 100,000: p99, ms | overloaded twice, and 3,355 | 156, 399 and overloaded, at 148 to 158 µs |
| its tasks that waited | 28, 28, 39% | 36, 38, 44% |
| `boss` with 10,000 players: committed, of 79,000 | 62,000 to 72,000 | 76,000 to 77,000, and still overloaded |
| a kill, packed | 3.2 to 4.8 s | 0.3, 0.4, 0.4 s, with nobody refused |
| its CPU, µs | 78 to 82 | 78 to 79 |

## Link-time optimisation

Spread `peak` at 100,000 on 396b0642, 10 s after 12. The plain build went first in each pair.

| | CPU, µs | p99, ms |
|---|--:|--:|
| `--release` | 133, 151, 131 | 52, 65, 53 |
| `--profile ship` | 133, 156, 146 | 59, 89, 66 |

Thin LTO gained nothing that three runs can show.

## The bank

Thousands of transfers a second and their p99 in ms, with three nodes, no delays and 6,144 clients, in turn.

| | 92b0118b | ebb732bb |
|---|--:|--:|
| Zipf | 234 (40), 240 (38), 255 (37) | 204 (123), 189 (148), 201 (137) |
| hot account | 138 (58), 142 (58), 130 (70) | 158 (54), 162 (54), 163 (56) |

Zipf had got worse. One run of 396b0642 had 468 (43) uniform, with 12,288 clients, 212 (109) Zipf and 159 (59) hot.
With ead5dc2f that is cured. On another machine, and not in turn with these, it had 260 (34), 270 (31) and 258 (34) Zipf, and 214 (43), 200 (40) and 190 (49) hot.

## Single runs

| build | run | result |
|---|---|---|
| 396b0642, `ship` | packed `peak`, no delays, 300,000 offered | overloaded: 238,000 commit, at 67 µs |
| ebb732bb | spread `peak`, 100,000 | 13 / 34 ms, 113 µs, 18% waited |
| 396b0642 | spread `peak` at 70,000: a kill, a pause and a stop of a node with 41,000 objects | back after 0.5, 1.4 and 1.4 s, but the p99 was 49 to 60 ms before each. The longest waits were 337, 439 and 173 ms, and nobody was refused |
| 396b0642 | the boss's node is killed, at 128,000 | overloaded before the kill, and after it |
| ebb732bb | the same, at 59,000 | back after 0.6 s, with nobody refused |
| 396b0642 | the market, a million listings | 11,918 tasks a second with a p99 of 12 ms, 23,809 with 128 ms, and 26,146 overloaded |
| 4789ea79 | `bench/follow.py`, 4 million objects, 100,000 a second | a cut had 320 MB. A restore from six cuts took 14.6 s, and from a plain backup 10.6. `history` took 0.02 s. **What it cost the players was lost,** since we kept only the end of the output |
| ead5dc2f | the same, with 420,000 objects, ended before its restores | no late second. A task cost 87.5 µs during two cuts, against 81.1 before and 71.4 after, on a noisy host. That is 8 to 23% more, and the target is 5 |
| 396b0642 | `bench/nodes.py 400` | founded in 11.8 s, and a join took 7.4. No players were tried |
| 4789ea79 | `bench/nodes.py 1000` | not ready after 70 s |

With 1,000 nodes, from the 25th second to the 35th, the machine was 40% idle. The nodes' main threads had 24%, spread thinly over parsing JSON and building maps, and etcd had 8%. Cells said 1,494 times that they had lost their majority.
So full cores may not be the whole cause. We did not find the rest, and changed nothing.
