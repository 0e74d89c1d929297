# Fewer cells, wider admission, and what moves with a player

Three defaults had been tuned over loopback, where a hop is free. All runs here are short, and passed their check and audit. The switches for them are in 71de809.

## One cell for every eight cores

Six machines of 8 cores, `peak`, 12,000 players, in turn:

| | CPU, µs | commit, ms | `craft` p50, ms | p99, ms |
|---|--:|--:|--:|--:|
| 994c586, three cells a node | 173, 178 | 8.0, 8.1 | 20, 20 | 70, 73 |
| one cell a node | 143, 144 | 4.9, 5.8 | 16, 19 | 58, 66 |

In a `boss` storm we expected one cell to lose, since the hot cell then has a sixth of the world beside the boss. It won: 59,155 a second against 56,031, with half the packets.

**On one machine it loses.** With three nodes of ten cores and 25,000 players, two cells a node were still working off the cold start after 15 s in all three runs. Four took 7 s in the one quiet run, and
994c586 took 4. A cell has one thread, and at 21,000 tasks a second there is too little left for the cold start's loans. So `cluster up` keeps one cell for every three cores. A real node that must do more than about
15,000 tasks a second for each eight cores wants more cells too.

## Admission: 256 places at least

64 suited a commit of 2 ms. The places that are needed are the rate times the wait.

| | 64 | 256 | 1,024 |
|---|--:|--:|--:|
| Seconds until the p99 of a cold start stays under 200 ms: one machine, 6 nodes, 15,000 players, delays of 4 and 2 ms | 9, 10, 12 | 7, 10, 10 | 5, 6, 8 |
| `boss` on six machines: committed a second, of 59,368 | 59,303 | 59,155 | 56,309 |
| the same, p50 in ms | 34 | 44 | 438 |

(The runs with 1,024 in the first row also sent tasks early, which by itself made cold starts longer.) A cold start wants many places, and a storm few. 256 is between them, and the best for neither.
The rule that adapts the places goes by the share of loans that are recalled. It ought to be able to tell the two apart, and starts too low and rises too slowly to do so.

## Objects of up to 16 KB move with their player

It was 6 KB, which left each player's 12 KB `journal` behind. Now `quest` has the median and the p99 of `craft`, which touches only the caller's small objects. It costs about 7% more bytes between nodes: 2,400 for each task against 2,240.

## What came later

[Remote reads](108-remote-reads.md) were built and kept, and [a warm start](109-two-ideas-that-lost.md) was built and lost.
**The cold start is no better than half solved:** 4 to 7 s of refusals on six machines, where 994c586 had 7. On 24 machines, 48,000 players who all started at once never got through it, in two runs. They committed about
half of what was offered, and less and less.
