# The main job at full size

Commit ac1c0aa7, a plain release build. 150 rented servers of 6 cores in three zones, with disks of 8 GB. 103 loaders of 3 cores, and one machine for etcd. **Each column is one run,** by `bench/fleet/run.py`, on the same machines. They took 396 core-hours.

**The questions.** Does a world of the target size get seeded, played and audited at all? And with half the load for each server that forty had, does the rate go on growing?

**The answers.** With default settings it cannot be seeded on these disks: the seeding ran in 20 cells, four of their servers filled their disks with log, and two cells lost their majority.
With `--placement even` it was seeded in 62 s, and 90 million tasks passed the shrunken check and the audit. Commits peaked near 710,000 a second during the ramp, and then **fell** as more was offered, to about 250,000 at worst.

Three figures are half / 90% / the last of the machines.

| | full size: 300,000 players, 40 million objects of 200 GB, `--placement even` | a third: 100,000 players, shrunk, defaults | the floor, 300,000 players |
|---|--:|--:|--:|
| ramp, and timed part, s | 60, and 20 after 70 | 20, and 15 after 35 | none, and 15 after 8 |
| offered a second | 1,500,000 | 500,000 | 1,500,000 |
| committed a second | **432,008** | 503,895 | **1,499,585** |
| a task's wait, p50 / p99 ms | over | 69 / 3,385 | 30 / 1,647 |
| tasks refused in the timed part | 6.8 million | 22,212 | 0 |
| `unavailable` in the whole run, with no node down | 147,363 | 917 | |
| CPU for each task, µs | 437 | 289 | about 30 |
| **Phases, s** | | | |
| nodes are ready | 15 / 16 / 16 | 14 / 15 / 15 | 1.4 / 1.5 / 2.3 |
| loaders have seeded | 52 / 57 / 62 | 8 / 12 / 14 | |
| loaders have all answers, where the least is 105, 58 and 43 | 206 / 208 / 210 | 57 / 58 / 59 | 43 / 45 / 48 |
| loaders have audited | 54 / 61 / 76 | 19 / 22 / 27 | |
| **A server's 6 cores, at half / 90%** | | | |
| computing | 0.84 / 1.16 | 0.63 / 0.87 | 0.30 / 0.35 in all |
| of that, in its cells | 0.51 / 0.79 | 0.38 / 0.59 | |
| sending | 0.26 / 0.29 | 0.22 / 0.26 | |
| disk | 0.19 / 0.24 | 0.16 / 0.20 | |
| other programs, nearly all the network's tunnel | 1.83 / 1.98 | 1.78 / 2.02 | 1.70 / 1.86 |
| stolen by the host | 0.86 / 2.41 | 0.68 / 2.28 | 1.06 / 2.51 |
| idle | 2.13 / 2.66 | 2.52 / 3.21 | 3.03 / 3.76 |
| **A server's waits, mean ms** | | | |
| round trip | 31 / 149 / 668 | 11 / 24 / 71 | |
| commit | 19 / 44 / 352 | 9 / 21 / 48 | |
| sync | 1.7 / 4.6 / 18 | 1.1 / 2.8 / 15 | |
| **What a task waits for, ms: typical, slowest 1%** | | | |
| the way to its cell | 59, 5,737 | 15, 343 | |
| its session's earlier tasks | 185, 6,494 | 9, 2,526 | |
| its cell's thread | 0.7, 7 | 0.1, 0.2 | |
| objects in other cells | 260, 755 | 17, 206 | |
| its commit | 36, 81 | 16, 23 | |
| share of tasks that wait for an object | 55% | 38% | |

**The limit** is the floor, on the same servers: one packet in and one out for each task, three objects changed, and two of three disks synced. It has no task that needs two servers, and its CPU is its cores divided by its rate. So we commit 29% of the limit's rate, or 47% at our best.
Even the floor misses the tick here: the hosts stole 17 to 21% of the time, and over 60% from the worst.

**The last were last** for waiting on others: a third of all cores were idle, and a task spent under a millisecond waiting for its cell's thread. The three servers whose players waited longest at full size had each lost over half of their time to their hosts. [The causes](#the-causes-by-what-they-cost) follow.

At full size the loaders' own lateness was 47 s at p99, though they had idle cores. That is probably tasks held back behind unanswered ones, and was not traced. The shrunken check does not compare replies or see stale reads.

    bench/fleet/run.py --servers 150 --etcd-apart --zones 3 --players 300000 --accounts 10000000 --ramp 60 --warm-up 70 --seconds 20 --login-s 15 ...

## Where the time went

Seconds count from the start of the full-size ramp. Files and lines are those of ac1c0aa7, under `crates/`; `leader/` is `cell/src/leader/`.

**The ceiling is time that sectors spend on loan, and not CPU. The fall comes from single sick cells, which hold the others' objects.** On a sound network the model holds 1.5 million within the tick, but the boss's thread has almost no room.

## The causes, by what they cost

### 1. Sectors are away too long: about half of the rate

A change of sector writes two, so one is lent for two commits and two hops. At full load each is lent three to eight times a second. At 700,000 a commit took 28 ms and a hop 25, so a loan took over 100 ms. The sector's players wait, with their ships pinned.

- At 273,000, 12,600 tasks waited. The worst were cells 37 and 36 (host 41% stolen, commits of 274 ms), 22 and 122.
- At 503,000, 39,000: cells 35 (105 ms), 22 and 30, the boss's.
- At 714,000, 97,600: cells 132, 117 and 109, on sound hosts with full tunnels.

The worst ten held under a fifth, so everybody waited. The samples name no objects, but the logs' stuck tasks mostly name sectors. In the model, half of all waiting is for sectors and a third for ships. **With no sector lent, it commits all that is offered, instead of 58%.**

We make this worse:

- **In the model, a third of sectors' loans go back unused.** A repeated want that crosses its loan earns a second. Only objects over 16 KB are spared (`leader/rights/mod.rs:246`). Wants repeat after 200 ms, however slow commits are (`leader/peers/credits.rs:181`).
- The beat holds a loan, and its return, for 8 ms each (`node/src/peers/beat.rs:25`).
- Balancing sees only thread time (`leader/placement/load.rs:102`, `shedding.rs:77`). A cell with slow commits keeps its sectors, and may be given more.

*A sound data centre* has loans of about 10 ms, and no such ceiling.

### 2. One sick cell stops the rest: the fall to 300,000

While commits fell, the median round trip *improved*, from 33 ms to 20. What changed was the worst server's commit: about 0.5 s at most until second 56, then often 1 to 4 s.

Others go on lending to such a cell for two seconds or more (`leader/peers/mod.rs:307`, `leader/rights/tending.rs:159`). A write to a recipe or `house` stops all readers until the slowest holder of a copy answers (`tending.rs:167`). Five hot sectors also moved **to** cell 2 around its failure, for reasons unknown.

In the model, one slow cell takes the world from 62,000 to 29,000 in eight seconds. **A sound data centre sees this too:** at 2 ms it falls from 80,000 to 47,000 before recovering, and half of the waiting is for recipes.

**Both bursts of `unavailable` were one cell without a leader.** Tasks that need a silent cell are rejected at once (`leader/placement/reach.rs:43`).

- 81,000: cell 36, from second 19.2 to 22.1. Its leader's host lost over 40%. Re-elected, it took 2.0 s to begin leading (`cell/src/replica.rs:650`).
- 55,000: cell 2, from 81.5 to 84.0. Its host lost 75%, so it went to node 93. That had been forgiven two seconds before, lost 41% under load, and lost the lead too.

### 3. The tunnel and the hosts: they set the length of a loan

A server's packets were 1,800 + 1.69 for each answer + 1.42 for each write to a peer (r² 0.99). That is 21,000 at the ceiling, and would be 28,000 or more at full load. The tunnel is full at 25,000 to 30,000. The floor sent 12,000.

On sound hosts a commit took 5 ms below 16,000 packets, and 21 above 24,000. On those that lost 30% it took 45. *This is the rented hosts' alone.*

### 4. The boss's thread: the limit on sound servers

A hit costs 30 µs, measured in the model with 150 cells. So 30,000 hits take 90% of the thread. The real cell 30 was 65% busy at 16,000 tasks a second. Raiders are over 1% of all tasks, so if it fills, the p99 is lost.

### 5. Shunning helped, and then wore off

No run was made without it, so this is inference. The 52 nodes shunned at the start lost 27% of their time, and the others 11%. Doubling up cost little: servers with two cells committed in 29 ms, and those with one in 27.

But only 22 were shunned by second 90. A ban lapses while its node idles (`host/src/checkup/shunning.rs:13`), and beside leaders that are 60% busy a loss of 36% is excused (`checkup/mod.rs:201`). Of 76 handovers in play, 47 came from nodes that were not shunned, so were presumably leads going back (`replica/src/steward.rs:216`). Nodes are compared only with neighbours, and cell 36's host was never shunned.

### What is not a cause

- **The leader's cost.** A server's cell threads take 0.04 cores when idle, about 300 µs for each entry, and 20 to 45 µs for each mail. A task with its mails adds 34 µs; the two cannot be told apart. A leader took 0.27 cores at 360 tasks a second, since it sealed 640 entries, and 0.42 at 4,800. So 125 µs is an average, and ordinary leaders have room for 10,000.
- **Resends on news** (`gateway/src/flight.rs:118`) cost under 1% of a thread. Samples without any committed no more.
- **Players who stop moving** (`gateway/src/moves.rs:139`) are a result. The extra hops cost 8% in the model.

## Reproducing it

With ac1c0aa7 unpatched, in about three minutes and 5 GB:

    cells --waits --counted --shrunk --cells 40 --players 16000 --cpu-scale 4 --ramp 8 --warm-up 9 --seconds 3 --round-trip-ms 12

The p99 is 22 ms at a round trip of 2, and 93 at 12. It is 261 with `--pauses-per-s 2 --pause-ms 40` too, and seconds at 24 ms, with threads 42% busy.

[690-model.patch](690-model.patch) adds to that commit a beat, uneven distances, far players, small values, threads and tallies. [690-trials.patch](690-trials.patch) goes on top.
All but the tallies have since become [flags of the model](../bench/cells/README.md#how-long-players-wait).

    export LEAN=1
    C="cells --waits --counted --shrunk"
    SMALL="$C --cells 40 --players 16000 --cpu-scale 4 --ramp 8 --warm-up 14 --seconds 6"
    FULL="$C --cells 150 --players 300000"

    # The ceiling: 46,000 of 80,000. Two minutes, 2 GB. Add TALLY=1, and use bench/cells/tally.py.
    BEAT_MS=16 UNEVEN=1 AFAR=1 $SMALL --round-trip-ms 30
    # The fall.
    BEAT_MS=16 UNEVEN=0.8 AFAR=1 $SMALL --round-trip-ms 20 --slow-cell 60 --slow-from 12
    # The ceiling at full size. 15 minutes, 20 GB.
    PAR=4 BEAT_MS=16 UNEVEN=1 CAP=10 AFAR=1 $FULL --ramp 14 --warm-up 22 --seconds 4 --round-trip-ms 28
    # Sound servers. Five minutes, 13 GB.
    PAR=4 $FULL --cpu-scale 0.6 --ramp 3 --warm-up 6 --seconds 1

The third committed 520,000 as its ramp ended, and 750,000 when we stopped it at second 23, still rising. For each commit it had 0.50 waits, 0.63 loans and 1.8 mails. The real ceiling had 0.49, 0.62 and 1.6.

**The model lacks** elections, shunning, followers' work, separate gateways, and a network that slows with load. Its delays are inputs, taken from the real run. A pause of a second ends it.

On sound servers, at 2 ms, it predicts:

- 150, with a hit at 30 µs: **1,498,000, p50 5 ms, p99 22.** The boss's thread is 91% busy, and the median 21%.
- 150, at `--cpu-scale 1`: 1,477,000. The boss's is full, and raiders fall ever further behind.
- 400 (100,000 players, `--cpu-scale 3`): the boss's is full too. More servers do not help.

## The trials

Each is one run of the ceiling's command, whose base is 46,000, or 46,900 with another seed. None was checked for right answers or under faults. The cures change only hints, timing and placement.

- `SHED_OVER_MS=45`, a cell with slow commits counts as full: **+20%**.
- `ONCE=1`, a repeated want earns no second loan: **+11%**.
- `HURRY=1`, mail that moves a sector skips the beat: **+8%**.
- `ASK_COMMITS=25`, wants repeat later when commits are slow: +4%.
- All four, with `ONCE=2`: **70,500, and 70,200** with the other seed.
- Bounds: no slow cells (`CAP=1.5`), 72,500. No sector lent (`ONE_SECTOR=1`), 79,400, but **that breaks the game's rule.**

At 12 ms, shedding over 20, the four took the median from 37 ms to 20, and the p99 from unanswered to 267. At 2 ms nothing changed.

**Against the fall,** `SICK_MS=100 SICK_ALL=1 SICK_COPIES=1` lends nothing to a lagging cell, and lets readers past a writer who waits for it. The last second had **59,000 for 29,000.** At 2 ms the worst second had 61,000 for 47,000, but the world did not recover in seven seconds, as it had without them.

**These failed:** waiting for a lent sector with nothing else asked for (−13%); a grace for earlier pins (−8%); six times the patience (−6%); stalled jobs that travel (−7%) or keep their sector (−15%); no weight for waiters (−27%). Priority for sector changes, a higher gateway limit, and refusing tasks that need a sick cell gained 3% at most.

## The plan that came of it

Merge the model's switches first, and run each change through the commands above.

1. **A sick cell gets no loans, and holds up no readers.** Judge by its lag and its commit time, added to `Load`. It must still be able to shed, and recover. Expect twice the rate beside one.
2. **A cell whose commits take twice its peers' median sheds its anchors,** and takes none. Limit this to a fifth of the cells, or it will chase the tunnel's queues. +20%.
3. **Drop `is_large()` for loans,** and scale patience by the commit time. +11 to 15%.
4. **Write mail that moves an anchor at once.** +8%, for about 5% more writes.
5. **Cheapen the boss's visit,** by [the five items of 500](500-what-stands-in-the-leaders-way.md). By that profile, 90% busy becomes 75%. Untried.
6. **Under load, hand no lead back to a node that was shunned,** and compare nodes with the whole cluster. Up to 60% fewer handovers. Untried.

Together, 2 to 4 gave +50%. On these hosts we guess **850,000 to a million,** since the tunnel will push back.

## What will still stand in the way

- **These hosts cannot show the target.** The floor's own p99 is 1.6 s. Ask of them a ceiling that does not fall.
- The tick needs a round trip well under 12 ms, at any size. Only a new protocol for tasks with two anchors would change that.
- The boss stays on one thread, and a slower processor fills it.
- No real run has had a sound network, so the 1.5 million is the model's word.
