# The figures of 0.4 on one machine

All runs are on otherwise idle virtual machines with 32 cores of an AMD EPYC, a fresh one for each section. They have six nodes with one cell each, two accounts for each player and seeds 1 to 3, and passed the shrunken check and the audit.
Unless it says otherwise they have delays of 2 and 1 ms. 92b0118b was played by the newer load generator. *Stolen* is the seconds for which the host kept the cores waiting in a run, all 32 together.

## The baseline

03ca3dc has no simulated delays, one placement and four cells for each node, and was played by its own generator. It took turns with 2786ff00. In its three turns 54, 47 and 204 s were stolen, and in the other's 56, 5 and 3.

| | 03ca3dc | 2786ff00 |
|---|--:|--:|
| `peak`, 100,000 offered: committed | 88,994; 94,710; 85,890, all overloaded, in 8 s after 6 with no delays | all, for 60 s with delays |
| its CPU, µs | 215, 198, 218 | 71, 83, 69 packed and 124, 125, 116 spread, with the faults that followed |
| `peak` at 50,000 with no delays, and the first node killed: median, ms | 10, 9, 18 | 8, 7, 8 |
| its CPU, µs | 376, 377, 314 | 87, 82, 89 |
| the p99 of the kill's second and the next, ms | 449, 342; 422, 278; 492, 403 | 155, 30; 120, 17; 126, 12 |
| refused | 476, 82, 531 | 0, 0, 0 |

## A whole minute of 2786ff00

Earlier runs were timed for 10 s. These had 60 s of calm at 100,000 a second before [their faults](540-sick-machines-at-peak.md).

| | p99, ms | late seconds | the cold start: late seconds | refused then |
|---|--:|--:|--:|--:|
| spread | 38, 34, 34 | 2, 0, 0 | 3, 3, 3 | 10,952; 3,938; 0 |
| packed | 21, 22, 21 | 0, 1, 0 | 1, 1, 0 | 0, 0, 0 |

The late seconds had a p99 of 50 to 66 ms, and were not traced.

## Packed, and the bank: 92b0118b and 4f87c89f

| | 92b0118b | 4f87c89f |
|---|--:|--:|
| `peak` at 100,000, 60 s after 30: median / p99, ms | 17 / 23, 17 / 25, 18 / 32 | 14 / 22, 14 / 20, 15 / 26 |
| late seconds | 0, 0, 2 | 0, 0, 0 |
| CPU, µs | 62, 62, 67 | **73, 70, 78** |
| stolen | 4, 2, 28 | 13, 4, 57 |
| a kill: back after, s | 3.7, 3.3, 4.2 | 0.3, 0.4, 0.4 |
| refused | 51,146; 62,783; 59,559 | 0, 0, 0 |
| a pause: back after, s | | 0.5, 0.5, 0.8 |
| a handover: the longest wait, ms | | 82, 91, 121 |
| stolen in those | 1, 0, 1 | 3, 15, 126 |
| `peak` at 180,000, 10 s after 6 | | a p99 of 27 ms, and overloaded twice |
| stolen | | 0, 31, 82 |
| the bank, thousands a second (p99, ms): uniform | 321 (71), 347 (59), 254 (98) | 379 (31), 500 (23), 391 (28) |
| Zipf | 257 (38), 263 (65), 244 (38) | **237 (37), 232 (38), 241 (36)** |
| hot account | 132 (67), 144 (65), 142 (67) | 176 (50), 183 (52), 163 (55) |

The bank had three nodes, no delays and 6,144 clients. Of the hot account's runs only the first was within the tick.
**A packed task costs 13 to 18% more than it did,** where warm followers were allowed 5%. We did not take that apart. Zipf transfers are 1 to 12% slower.
In the second run of faults, the p99 was 403 ms between the killed node's return and the pause. That was not traced either.

On an earlier commit of the same day, packed `peak` at 180,000 had a p99 of 46 ms in one run, and spread `peak` at 140,000 was still settling after 14 s.

## Spread: 92b0118b and 63c41a55

[The manual](../docs/reference/performance.md#unzoned) has the table. Its rows of packed runs and the bank are those above, since all would not fit into one sitting. Its sick nodes are from [540](540-sick-machines-at-peak.md). What it leaves out:

| | 92b0118b | 63c41a55 |
|---|--:|--:|
| `peak` at 100,000: late seconds of 60 | 59, 30, 27 | 0, 0, 0 |
| stolen | 211, 7, 2 | 3, 2, 1 |
| the kill: a new leader after, ms | 156, 141, 145 | 142, 237, 141 |
| its longest wait, ms | 579, refused, refused | 399, 514, 342 |
| the pause: its longest wait, ms | refused | 421, 544, 366 |
| the handover: back within the tick, s | | 0.5, 0.5, 0 |
| `boss`, 8 s after 8: refused | 6,643; 562; 2,769 | 0, 0, 0 |
| its CPU, µs | 136, 136, 134 | 141, 141, 142 |
| its bystanders' p99, ms | | 35, 35, 38 |
| packed `peak` at 100,000, 10 s after 5: p99, ms | | 21, 22, 25 |
| its CPU, µs | | 70, 76, 75 |

- The search for the highest rate had one run in each turn, of 10 s after 12: 130,000 (39 ms, 105 µs), 115,000 (36 ms, 113 µs) and 100,000 (34 ms, 110 µs). The first two had no late second and yet were judged late, as were two runs of `boss`.
  That can only be the limit for each kind of task. We did not keep which kind.
- **The cold start is no better than 2786ff00's,** and may be worse: it refused 17,831, 22,642 and 0 tasks, and 12 in a fourth run. At 115,000 and 130,000 it refused 15,759 and 67,729.
- The killed node took its lead back and was the busiest again, so the pause and the handover hit a node that had no players. In 92b0118b they hit another. With players, a pause of 2786ff00 took 0.7 s, and handovers held tasks for up to 166 ms.
