# Why twice as many tasks waited as had to

## The problem

In spread `peak`, 36 to 38% of tasks waited for another cell [on real nodes](362-twelve-servers.md), and 46% in an overload. [The counted model](355-anchors-and-thread-time.md) had said 18.5%, and the least is about 16%.

## Wrong guesses

We suspected shedding by noisy thread time, full cells that refuse households, thin sampling, and a difference between the model and real sessions. Six real nodes' counters ruled out the first two.
With 40 to 42% waiting, they shed at most 42 objects in two seconds, and households moved at their usual rate, 0.013 to 0.022 a task.

Then we ran the model again, and it had 32%. **The model and the nodes never differed.** Its figure was older than one late rule, and no test held it. [The bug's page](bugs/namesakes.md) has the cause: sector 17 passed for player 17's own object.

| tasks that waited | before | after |
|---|--:|--:|
| `cells --waits --counted --shrunk --cells 6`, with 6,000 players at `--cpu-scale 2.5` before, and 3,000 at 5 after | 32.1% | 18.9% |
| the same with 1,500 players on three cells, which is now a test | 22.9% | 12.4% |
| `bench/spread.py peak`, six real nodes. The later build, ebb732bb, has other changes too | 34% | 18% |

## What still waits

Of 45,000 tasks in the seventh to ninth seconds of that model, by what they lacked:

| | share of all tasks |
|---|--:|
| another player's objects: `strike`, `buy`, `inspect`, `broadside` | 6.7% |
| a vault | 3.2% |
| a sector | 3.0% |
| a lot, or its last bidder | 1.9% |
| the boss | 1.4% |
| a recipe of which the cell has no copy yet | 1.5% |
| its own journal, at the first use | 0.6% |

The last two pass as the world warms up.

## Players in an overload

A gateway gives no hints while it is overloaded, or for a second after any cell's refusal. Households go on moving, once in 14 s each, so soon nine tasks in ten are forwarded. We took that for a harm, and removed the rule in 1a794417.

**That was wrong.** One run each of e9ba1479 on twelve rented servers, whose hosts stole a fifth of the time:

| offered | cells for each node | committed, with moves | with `--no-player-moves` |
|--:|--:|--:|--:|
| 240,000 | 1 | 120,000 | 243,000 |
| 240,000 | 2 | 144,000 | 221,000 |
| 160,000 | | 127,000 | 160,000 |

Players moved 4,500 to 6,300 times a second, and the network was the limit. So the rule is back, and stricter: there are no hints while a gateway's answers take 25 ms or more on average. Forwarding is the cheaper evil there, and stays.

## The cold start

In the model, each player costs about six crossings before it is settled: its first task, one to follow its sector, two for its own objects, and the rest for neighbours that have yet to come and for copies.

| 3,000 players on six cells that are half busy once settled | waited in the first four seconds, % | p99, ms |
|---|---|---|
| with the fix above | 86, 54, 36, 29 | 688, 313, 31, 24 |
| a player with no anchor follows the first that it reads, and a first task that writes two leaves the later one in mind | 83, 49, 33, 26 | 728, 297, 29, 23 |

**That is a small gain.** We did not build fetching all of a player's objects once it has its anchor. By these counts it would save a fifth of a cold start's extra work, and bring the largest object forward into its worst second.

Three faults of the learner showed on the way. Each matters more the busier a cell is, and none was measured alone. The first two were found by [splitting a cell](411-spreading-in-time.md).

- Every task that waited was looked at, and only one in up to 16 of the others, but all counted alike. So moves looked 16 times as common, and a busy cell took its players for disloyal.
- For the same reason sectors looked tied to each other, and could not be shed.
- A task that seeded a hundred objects counted a hundred times. Resting cells then held a kind of players' objects for the anchor kind.
