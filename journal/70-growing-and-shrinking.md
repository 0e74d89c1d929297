# Growing and shrinking without freezing anything

The number of cells was fixed, and a key's home was arithmetic. A world that began on three nodes had twelve threads to run tasks on, for ever. It had to
become hundreds, and shrink again, while no task waited more than a tick.

## Moving a slot

| way | why not, or why |
|---|---|
| Split a cell as TiKV does, and move its replicas | Quick to grow, but merging two Raft groups is a protocol of its own, and our store has no cheap split |
| Freeze a slot, and send it with its objects | At full size a slot is 12 MB. Its keys would be frozen for several commits of that size, and a hot one would stall everybody |
| **Send only who owns what** | The old home's objects become its guests. They then go home as loans that are kept, which was built and tested already |

We chose on paper, and built only the last. Its cost is that the leader must name every object in the slots, so the store is now ordered by slot, and minted keys are dealt
over a cell's slots rather than heaped in one.

**What it broke.** A keeper told the home, and did not let the object move again until the home had acknowledged that. Once a home can move, an acknowledgement may come from one that has
only passed the news on. We weighed an explicit reply from the true home, which is another letter for each keep and a retry when it is the wrong one, and a barrier across
all cells for each handover. We took a stamp on each keep, so that order does not matter. We argued every case of it through, and missed one, which
[the model found](71-breaking-the-reshaping.md).

**A listing must not race a checkpoint.** At first a listing was thrown away if a checkpoint had ended meanwhile. Seed 2750001054 had nothing but checkpoints, and never moved a slot. Now they wait for it.

## Retiring a cell

Leaving empty cells asleep would have been safe and simple, but a world that went from 400 nodes to 3 would keep 1,600 Raft groups. To delete one, nobody may ever post it another letter, and the map cannot
promise that, since a leader's may be any age. So every cell logs a farewell. That is one letter for each pair, once.

## Spreading the load

The slots moved in seconds, and the load did not. All figures are the busiest node over the mean, from 3 nodes to 9, on `peak` at 50,000 tasks a second unless they say otherwise.

| shedding | 20 to 30 s after the nodes joined | 50 to 60 s |
|---|--:|--:|
| As it was: only from 2,000 tasks a second, with a fixed margin. At 20,000 a second, on a busy machine | about 2.7 | 2.6, at 47 s |
| From 500 a second, with a margin that follows the mean (cbbbb7d) | 1.36 | 1.27 |
| **And a cell counts its node's excess too** (19cd20b) | 1.10 | 1.06 |

We take the second row's floor to be the largest sectors, which are too heavy to give away and stayed with the founders. The third has their neighbours give more.

**Room for a hot cell.** We first had each leader report how many cells' work it did, and the planner move other leaders off its node (b657ce5). That changes leaders, and empties their
caches, in the middle of a storm. The node's excess does the same with no planner, so the first way was removed. We did not run the two against each other under a storm.

**`uniform` gathered in one cell.** With nothing heavy to shed, we had cells send households. It got worse: one node had 11,400 of 14,100 tasks a second. Players who meet at random meet
most in the largest cell, and followed their partners there. The tendency was old, and a new, empty cell set it off. Now a household follows a light object only to a cell that is no busier than its own, and the same
run was even within six seconds. The machine was too busy to say anything of its latency.

## Handing over the lead

We expected to have to send the successor the leader's cache, and designed that. We measured first: with a cold cache, one cell every 1.2 s, the worst 10 s of a rolling restart had a p99 of 19 to 23 ms in four runs
of five. The other, the first, had 81 ms, from one bad second whose cause we did not find. So it was not built.

## Beats

Nine nodes at the same load have cells of 1,400 tasks a second, which beat every millisecond and not every two. The full beat now begins at 600. CPU was 180 µs a task before and 171 to 181 after,
so we have not shown that it helps.
