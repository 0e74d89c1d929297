# One machine, beside 0.4

**The questions.** Did the bug fixes since ac1c0aa7 cost speed? And what do the changes for [full size](690-the-main-job-at-full-size.md) cost or gain on one machine?

**The answers.** The fixes cost nothing that shows. The changes for full size show no cost and no gain on spread `peak` and the bank. **On packed `peak` and `boss` they have no verdict,** since the host disturbed most of those runs. The best equal 0.4's.
**`boss` was never within the tick,** in any build, at 10,000 players or at 20,000.

## The method

Each section had a fresh virtual machine with 32 cores of an AMD EPYC, which ran nothing else, on a host with other tenants. Plain release builds took turns three times with the same seeds, and every run is here.
Tidefall had six nodes, three replicas, delays of 2 and 1 ms, and the load generator of ac1c0aa7. Every run of it passed the shrunken check and the audit.

    UP_FLAGS="--replicas 3" GAME=BUILD/tidefall bench/spread.py packed --warm-up 5 --seconds 10 --seed=1
    ... peak --warm-up 10 --seconds 8
    ... boss --players 10000 --warm-up 8 --seconds 8
    peers bank --systems unzoned --clients 6144

`peak` offers 100,000 tasks a second, and `boss` 79,000 or 128,000. *Stolen* is the seconds for which the host kept the cores waiting in a run, all 32 together. *Over* means that more than 1% were refused or not answered in time.
These runs are shorter than [the manual's](../docs/reference/performance.md), so its figures are left as they were.

## The fixes: c04590bb

| | ac1c0aa7 | c04590bb |
|---|--:|--:|
| packed `peak`: p99, ms | 23, 24, 24 | 27, 25, 24 |
| CPU, µs | 76, 78, 74 | 77, 75, 80 |
| refused in the warm-up | 0; 0; 0 | 0; 6,618; 0 |
| spread `peak`: p99, ms | 30, 43, 32 | 44, 34, 47 |
| CPU, µs | 109, 121, 112 | 110, 116, 125 |
| refused in the warm-up | 7,983; 54,052; 4,244 | 1,590; 2; 31,873 |
| stolen | 0, 74, 3 | 1, 6, 62 |
| `boss`, 10,000 players: p99, ms | 39, 39, 42 | 41, 49, 51 |
| CPU, µs | 138, 136, 144 | 143, 149, 147 |
| `boss`, 20,000 players: p99, ms | 310, 124, over | 471, 62, 369 |
| CPU, µs | 126, 116, 117 | 122, 122, 120 |
| refused | 362; 0; 13,894 | 5,587; 0; 1,881 |
| stolen | 3, 2, 14 | 3, 1, 3 |

The other rows lost 3 s at most. Spread `peak` was late once in ac1c0aa7 and twice in c04590bb, by the p99 of `bid`.

`boss` at 10,000 was worse in all three pairs, and we suspected the fixes. **That was wrong.** With seeds 4 to 6 on another machine, for 12 s, it was the other way round:

| | ac1c0aa7 | c04590bb |
|---|--:|--:|
| p99, ms | 41, 45, 41 | 42, 40, 40 |
| CPU, µs | 145, 141, 140 | 142, 139, 138 |

All twelve of those runs count as late. The slowest kind of task was `bid` or `retune`, with 52 to 70 ms, and never the hit. At 20,000 players it was the hit in five runs of six.

The packed runs of 92b0118b, which took turns with these, are in [711](711-what-a-packed-task-costs.md). The gap is 5 to 6%.

## The changes for full size: f8904bbf

This is before the longer pause between broad sweeps. **The machine's own speed varied by half,** and the stolen time does not show all of that: in the first turn both builds' `boss` took over 215 µs with little stolen, and in the first packed run of f8904bbf the unchanged load generator took over a third more too.

| | ac1c0aa7 | f8904bbf |
|---|--:|--:|
| packed `peak`: p99, ms | 24, 24, 24 | 39, over, 134 |
| CPU, µs | 80, 74, 76 | 111, 94, 74 |
| the players' threads, µs | 27, 25, 26 | 37, 37, 25 |
| refused | 0; 0; 0 | 0; 124,886; 0 |
| stolen | 1, 0, 0 | 1, 261, 0 |
| spread `peak`: p99, ms | over, 40, 33 | 75, 32, 64 |
| CPU, µs | 149, 129, 119 | 172, 111, 146 |
| refused | 24,615; 0; 0 | 0; 0; 0 |
| refused in the warm-up | 137,267; 44,662; 8,831 | 73,879; 795; 43,108 |
| stolen | 110, 2, 3 | 7, 13, 57 |
| `boss`, 10,000 players: p99, ms | over, 44, 169 | over, over, 41 |
| CPU, µs | 226, 148, 167 | 217, 196, 141 |
| refused | 84,431; 0; 0 | 77,060; 79,948; 0 |
| stolen | 3, 0, 5 | 8, 239, 0 |
| `boss`, 20,000 players: p99, ms | over, 949, 286 | over, over, 415 |
| CPU, µs | 148, 125, 120 | 162, 141, 134 |
| refused | 61,543; 7,556; 2,213 | 85,781; 111,659; 3,772 |
| stolen | 3, 1, 11 | 0, 158, 2 |
| the bank, thousands a second (p99, ms): uniform | 477 (26), 487 (24), 356 (126) | 407 (34), 301 (160), 387 (31) |
| Zipf | 287 (31), 298 (31), 226 (40) | 264 (34), 233 (38), 225 (40) |
| hot account | 219 (41), 190 (42), 171 (54) | 183 (50), 190 (45), 174 (48) |
| stolen | 0, 0, 0 | 1, 3, 0 |

f8904bbf was worse in most pairs, so **these runs do not rule out a loss.** Its medians in the bank are 3 to 19% lower, though within the range of ac1c0aa7.
Its third packed run had one late second with nothing stolen, which no packed run of an older build had. That was not traced.

## Once more, with all the changes: ee8624d0

Seeds 4 to 6. There was time only for spread `peak` and the bank.

| | ac1c0aa7 | ee8624d0 |
|---|--:|--:|
| spread `peak`: p99, ms | 37, 36, 32 | 32, 34, 40 |
| CPU, µs | 114, 118, 112 | 116, 122, 118 |
| refused in the warm-up | 11,217; 97; 0 | 394; 40,223; 15,637 |
| stolen | 1, 16, 2 | 1, 34, 103 |
| the bank: uniform | 448 (29), 236 (159), 118 (752) | 476 (24), 481 (29), 329 (34) |
| Zipf | 279 (34), 220 (40), 147 (66) | 289 (30), 298 (30), 230 (39) |
| hot account | 218 (48), 144 (59), 128 (66) | 218 (44), 215 (45), 155 (51) |
| stolen | 0, 23, 113 | 0, 0, 29 |

Nobody was refused in a timed part. Each build's `peak` was late twice, by the p99 of one kind of task. Its CPU is 2 to 5% higher in each pair, which is less than ac1c0aa7's own runs differ by.
This time the host hit the older build's bank. The quiet runs of both reach the same rates, so the bank's loss above did not repeat.

## An earlier try, which the host spoilt

These were played by the load generator of 679e92cb, whose runtime is that of c04590bb. The first cuts of a visit's cost took turns with it, and 47456666, which also waits for a cell that is alive, ran between them.

| | p99, ms | CPU, µs | refused | stolen |
|---|--:|--:|--:|--:|
| `boss` at 20,000: 679e92cb | 1,039; 275; 573 | 133, 127, 123 | 9,382; 0; 5,212 | 0, 0, 0 |
| with the first cuts | over, over, over | 129, 124, 152 | 79,270; 19,956; 226,868 | 101, 20, 394 |
| `boss` at 10,000, with them | 42, over, over | 147, 165, 182 | 0; 39,692; 57,767 | 1, 59, 146 |
| spread `peak`: 47456666 | 2,722; over; 32 | 138, 136, 115 | 131; 17,378; 0 | 156, 212, 1 |

More was stolen from the newer builds, both here and in the runs of f8904bbf. We take that for chance, since each also had runs with next to none, but did not show it.
