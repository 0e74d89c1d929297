# Seeing what is near

## The problem

A game that was written from the documents alone built its near view from ordinary watches. With 100 in sight at 10 Hz, a player got 52 KB/s from nine tiles, or 80 KB/s in 1,016 frames from a watch each.
With 300 it was 142 KB/s, or `too_many_watches`. A view does not know its watcher, so nobody in a tile could be hidden.

The floor is about three bytes for each step: who, and how far along each axis. That is 3 KB/s.

## The choices

Only the chosen designs were built.

| question | chosen | not chosen |
|---|---|---|
| Where are positions? | In tiles, which are ordinary objects. A step is as atomic and durable as any write, and a cell needs nothing new | An index in each leader, which every failover and move must rebuild. Positions that are not logged, which would show what never committed |
| Who decides what a watcher sees? | Data: a member has looks for tags and distances, and an eye has tags. Both commit with a task | A function of watcher and member. That is 90,000 calls a frame for 300 players, on gateways' threads, where no watchdog stops a runaway |
| How is a member found again? | By a `Spot` that the game stores, as it does a timer's handle | By name. That needs an object for each member, homed by its hash, so breeding 100 would wait for 100 loans |
| What do clients get? | The old `watch` and `changed`, whose value is a difference. Resumes, refusals and limits on bytes work as they did | New messages, with all that again in three clients |

**A crossing** writes two tiles, which reach a gateway at different ages. So the member is in both for a moment, or in neither, and would flicker. Waiting a fixed time before anybody leaves would delay every death, and still flicker in a failover.
Instead each tile counts the crossings on each of its sides. The neighbour with the lower count is the older, and the member lingers until that has caught up. The cost is that an empty tile is kept.

## Measurements

`bench/meadow.sh`: three nodes on one machine, a round trip of 4 ms and a sync of 2 ms. Bytes include the frames' headers. A step is timed from its sending until a watcher has it, or a later one.

A release build on 32 quiet cores, three runs, while a tile was still shown every 50 ms as other objects are:

| | KB/s | frames/s | step p50, ms | step p99, ms | cores |
|---|---|---|---|---|---|
| 100 shepherds, all in sight | 4.8, 4.0, 4.6 | 36, 20, 32 | 42, 41, 40 | 74, 70, 72 | 1.1 to 1.3 |
| 300 | 13.0, 13.3, 12.6 | 35, 42, 28 | 43, 47, 43 | 77, 82, 75 | 1.6 to 1.8 |
| 100 apart, among 20,000 sheep, 96 in sight | 6.2 each time | 46, 46, 47 | 59, 60, 53 | **112, 129, 101** | 7.5 to 8.5 |

The last row missed the goal of 100 ms, on only 800 steps a run. A tile changes all the time, so every step waits for its next update. Tiles are now shown every 20 ms.
With that, the last row's p99 was **71, 71 and 70 ms** on the quiet machine, over 5 s each, at 6.3 KB/s and 8.4 to 8.8 cores.
The others were timed only on two cores of a crowded machine, without LTO, and not in turn. The leader was made faster between the two columns too, so the gain is not this change's alone.

| | 50 ms: KB/s, p50, p99 | 20 ms: KB/s, p50, p99 |
|---|---|---|
| 100 shepherds | 4.3, 45, 80 | 5.4, 33, 54 |
| 300 | 12.2, 67, 129 | 13.4, 41, 73; 13.3, 47, 104; 13.5, 40, 77 |
| 10 among 2,500 sheep | 5.9, 64, 133 | 6.0, 33, 55 |
| 10 beside 2,000 sheep that were born in one tile, 1,000 in sight | | 55.7, 33, 79 |

A debug build on those two cores fell seconds behind with 300 shepherds, and in the last case.
