# When a split is dear

**The problem.** A packed cell of 40,000 players that was split committed 7,000 tasks a second for many seconds. Its thread did nothing but move households. A cell was split once it had been 84% busy for 0.8 s, even if it was within the tick.

These are single runs of [the cells' benchmark](220-crowds-queue-apart.md#how-it-was-measured), with `--packed --threads 1 --players 24000 --cells 12`. That offers 120,000 tasks a second to a cell that can just take them. The margin was lowered, so that it split.

| design | thousands answered in each second, from the split on |
|---|---|
| No split | 76 to 134, and 109 on average |
| All groups leave at once | 77, 73, 34, 58, 96, 122, 141, 173. It was within the tick after 12 s |
| They leave over 3 s | 85, 43, 47, 52, and the run ended. For the 12 s before, each second's p99 had been 17 to 53 ms |
| They leave over 8 s | 84, 64, 54, 57, 54, 49, 61, 81, 141, 179 |

**Pacing lost.** It makes the dip a little shallower and twice as long. Half way through, the first cell has a part in most of the tasks that cross, which costs it more than all of them did before. The sooner that is over, the better.

So a split stays quick, and is made less often. Handing players over takes about 25 µs for each task a second that they send. If that comes to over 2 s, a cell is split only once it has been behind for that long.
It then never loses more than about twice what the best choice in hindsight would have.

**The price** is that a world which grows slowly is split only when it is overloaded, and is then outside the tick for ten seconds or more. Start with `--placement even` if one cell is known not to be enough.

A cheap move now needs a promise of only 1.45 times the capacity. Eight threads run at most 40,000 handlers of 200 µs a second, where twelve cells ran 52,000, and the forecast for that is 1.5 to 1.6.

Both rules have unit tests. **Neither has been measured on a real cluster.**
