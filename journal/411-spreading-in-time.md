# Spreading in time, with no flag

## The problem

On twelve servers the default placement never split `peak`. In a ramp to 240,000 tasks a second one cell was full from 100,000, committed 165,000 at most, and eleven servers stood idle. It had three faults.

1. **The forecast took half of all tasks for crossings,** where 17% are. A packed cell looks at one task in 16, so it had often not seen a player's last move, and took neighbours for strangers.
2. **A split came too late by design.** A cell that hands load over has a part in most crossings, so its load grows before it shrinks. [Waiting until it is behind](222-when-a-split-is-dear.md) makes that worst.
3. **A busy cell could hardly shed its anchors.** See [the learner's faults](410-why-tasks-waited.md#the-cold-start). It spent its allowance on players' objects and on households instead, which then came back.

## The design

[The cell's README](../crates/cell/README.md) has the rules. On eight nodes or more, the forecast includes time to spare, which grows with the cluster, and cheap tasks then go to every cell in one step.
On fewer nodes spreading cannot pay for such tasks, so nothing is split early. Gone are the guess at hidden demand, the dear move with its wait and its own margin, and the measure of being behind.

A crossing counts as 150 µs. That is from a spread leader's 30 to 35 µs a task at 17%, and was not measured by itself. Crossings are shared out by nodes and not by cells, since [more cells on a server add little](450-cells-for-each-server.md).

**The price:** a large cluster is spread at loads that one cell could hold, at about twice the CPU. And a few very large machines no longer spread cheap tasks by themselves. Neither was timed.

## What each step gained

`cells --waits --counted --shrunk --packed`, with a ramp of 19,000 tasks a second more in each second. Each row adds to the one above. They are single runs, which repeat exactly. The first three end at 150,000, and the others near 100,000.

| | cells | worst p99, ms | refused |
|---|--:|--:|--:|
| Neighbours are taken to be near, and the spare time is half of the crossings. Cells are added in steps | 16 | 3,800 to 4,300 | 39,000 |
| The spare time grows with the nodes, and the first cell takes fewer new players | 12 | 742 | 412 |
| | 40 | 1,108 | 1,697 |
| All cells at once. A cell with twice the mean sheds from 18%, sheds what it has only just drawn in, and takes no anchor back | 12 | 88 | 0 |
| | 40 | 43 | 0 |
| A move ties no anchors, and players' objects and households are not shed in their anchors' place | 12 | 50 | 0 |
| | 40 | 41 | 0 |
| A shedding cell's players follow an anchor that they only read | 12 | 48 | 0 |

The second row's runs had a p99 of 61 and 46 ms at 100,000 a second, so the later rows' gain is smaller than it looks. The first cell stays over 90% busy for three seconds in all of them.

When 18,000 players start at once on 24 cells, it is late for three or four seconds, and refuses 15,000 to 21,000 tasks. With cells added in steps, 24,000 players on 40 were still overloaded after five seconds, since the resting cells went on sending theirs to the full one.

## On twelve servers

One run each, in a ramp of 20 s to 240,000 a second, with the default placement. Before, 163,000 a second committed. With this page's changes, but for the last in "What lost", and with `--no-player-moves`, 238,000 did.
**It was not in time:** refusals began at 77,000 a second, commits fell to 46,000, and it had caught up after 18 s. The median was then 219 ms, and 177,000 tasks were refused in the timed 20 s.
Those hosts stole a fifth of the time. With `--placement even`, twelve others had 74 ms and 62,000.

## What lost

[A pace for a cell that is not yet full,](411-a-pace-for-shedding.patch) by the time that it has left. At a steady 100,000 a second it kept the p99 at 23 ms, but took over five seconds. In a ramp, three paces from gentle to none were all as late.

Shedding from twice the mean at all times. With one slow cell of 40 in an overload, the simulator's commits then ended over a tenth below their best, which a scenario forbids. So it holds only for 30 s after a spread.

## What is left

- `bench/spread.py ramp` was not run. With six nodes it splits only if a task costs its cell about 7 µs.
- The first cell still draws in every anchor before the split, and has to hand them all out again.
- In an overload of the model, 26% of tasks wait, and not 20%. The extra ones are on neighbours and sectors. Probably players' tasks are then late by different times, so that a neighbour has left. That was not checked.
- The code did not shrink. `placement/` and `heat.rs` have 2,795 lines without their tests and 89 constants, where they had 2,510 and 86. That includes what other work added there.
