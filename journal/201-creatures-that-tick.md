# Creatures that tick

## The problem

On three cores, 5,000 creatures with a timer each got 4 Hz instead of 10. After 50 s, 2,500 of them still caused 13,500 loans a second, for 25,000 ticks.
Missed runs were all made up, [ahead of every other timer](bugs/timers-starved-by-missed-runs.md), and nothing showed it.

## What changed

| change | by itself |
|---|---|
| A timer that is carried to its task's objects may be kept there. The rule that only a household moves a session had covered all of the runtime's objects | In the simulator, three timers in three cells that write one tile made 632 loans in 14 s. The test now allows 200. 2,500 sheep on three cells made 541 loans a second |
| `tick_every` skips missed runs | One run after an outage, in place of one for each period |
| A run that is made up queues behind all that is due | Another timer waits for one run of each, and not for the whole backlog |

`schedule_every` still makes up its runs, since games count on that for interest and harvests. A way to name the object that a timer should live beside was not needed.

## Measurements

`bench/meadow.sh --sheep 20000 --shepherds 100 --group 1 --warm-up 20 --seconds 8`, three nodes on 32 quiet cores, with a round trip of 4 ms and a sync of 2 ms. With the world's first flock, 201,000 ticks a second are due.

| run | ticks/s | most late, ms | working cells | loans/s | cores | log, all nodes |
|---|---|---|---|---|---|---|
| 1 | 201,650 | 130 | 5 | 6,151 | 7.5 | 101 MB/s |
| 2 | 200,179 | 126 | 11 | 6,881 | 8.5 | 100 MB/s |
| 3 | 201,427 | 63 | 12 | 7,028 | 8.4 | 104 MB/s |

In the first run the load took 20 s to spread, and ticks fell to half while it moved. The others had spread within 10 s.

A tick is a whole durable task: about 40 µs and 500 bytes of log, over three replicas. That is far from the floor. One task that moves a hundred creatures shares the timer, the alarm and the tile's write, and was not timed with a space.
