# The load is packed into as few cells as it needs

## The problem

Objects had their homes by hash, so most tasks needed two cells. A loan is logged at both ends, and waits for two commits. At 3,000 players, 4caf4877 spent over 400 µs on a task,
and logged 2 KB, though one thread could have run them all. [The manual](../docs/concepts/placement.md) has the rules that came of this.

All figures are from [the 32-core machine](../docs/reference/performance.md#method). *Even* is the same build with `--placement even`.

## Options

| option | verdict |
|---|---|
| Fewer cells, set by the operator | Not built. A cell is also a unit of storage and rebuilding, and the right number changes within a second |
| Have the planner in etcd decide | Not built. A split is needed within a second, and must not wait for etcd |
| **Homes stay spread, and cells that are not needed hand on their load** | Chosen. It needs no new right and no new kind of entry: every move is a keep, as before. The first cell decides, from hints that may be lost |

## What a loan costs

In a profile, a leader spent 41.8 µs on a task when it had all objects, and 70.7 when 0.23 of the tasks crossed. That is about 126 µs for a crossing. The forecast takes 100, for both ends together.
It is one pair of runs of one game, and the constant must be measured again when loans get cheaper.

## First version, 6560295f

One run each.

| | even | packed |
|---|--:|--:|
| `peak`, 3,000 players, 3 nodes: µs a task | 460 | 199, and some tasks were refused in the first 2 s |
| the same: p99, ms | 18 | 8.2 |
| the same: bytes logged | 2,090 | 647 |
| 6,000 players: µs a task | 310 | 241, in four cells |
| 20,000 players, 6 nodes | overloaded | overloaded |
| handlers of 200 µs, a second | 52,127 | 52,360, spread within 1 s |
| transfers a second: uniform | 130,000 | 40,000 |
| Zipf | 44,000 | 39,000 |
| hot account | 27,000 | 25,000 |

The bank was spread when it should not have been. A small object that was borrowed did not count as a crossing, and the work of gathering was taken for load.

## Second version, 948e6eb2

With typed changes, the new store and the leaner gateway. One run each, **on a noisy host**.

- 3,000 players took 180 µs, and 5,000 took 175.
- Transfers were 68,000, 72,000 and 81,000 a second.
- **10,000 players were refused for 10 s, against 2 s when even.** A cold start begins spread. It was gathered into a cell that could not take it, and then split again.

## Third version

A resting cell keeps a load that has just surged for 2 s, and cells that already carry a part of it are made to work. A load is gathered only when all is calm, and only into one cell or a third of them:
among two cells or more, most loans remain. Three runs in turn, and the host was noisy in one or two of each three.

| `peak`, 3 nodes | 4caf4877 | packed | even |
|---|---|---|---|
| 10,000 players: seconds with refusals | 3, 4, 1 | 1, 1, 1 | |
| 20,000 players: µs a task | 182, 172, 161 | 135, 137, 127 | 143, 171, 131 |
| the same: within the tick | never | twice | twice |

**The price is a slow start.** After 5 s, 3,000 players still cost 237 to 285 µs, and after 14 s [half of that](453-earlier-figures.md#unzoned). A bank that is timed from 0.5 s to 2.5 s has not been gathered at all:

| thousands a second, at 2,048 or 4,096 clients | 4caf4877 | packed |
|---|---|---|
| uniform | 141, 139, 104 | 120, 113, 119 |
| Zipf, never within the tick | 52, 48, 38 | 57, 53, 53 |
| hot account, never within the tick | 30, 27, 19 | 38, 26, 18 |

So uniform transfers are **slower than before** on a quiet host, by about 15%. We have not found out why.
A cell that is saturated also hides how much is wanted of it, so a split takes too many cells, and they are now kept. The simulator's load of three cells stays on six.

## Wrong guesses

- **Gathering by the first cell's smoothed room flooded it.** It now gives credit by a fast meter, and by what the last arrivals really cost.
- **Two heavy objects that tasks used together could not move,** since each belonged with the other. Now one founder joins the other's group.
- **Groups grew by chance** until all was one. They are dealt again.
- **A new group's rate** looked far too high beside an old one's, until rates were scaled to the cell's.
- **The simulator's hasty stopwatch** made every cell look full. Work has a clock of its own.
- **Load was shed to dead cells** that had never been heard, and so did not count as silent. A taker must answer first.
- **Players followed their sessions** to the one working node, whose gateways then had them all. They get no hint until every node works.

## What packing does not do

It saves nothing once every cell must work, which on this machine is from about 50,000 tasks a second. A leader's profile is flat, and one thread runs 75,000 transfers a second where Aeron Cluster runs ten times that.
The rest must come from a cheaper leader and cheaper loans.

It also makes one cell matter to everybody. With five nodes and two of them paused, the independent check saw a packed world commit nothing, where an even one served its bystanders.
