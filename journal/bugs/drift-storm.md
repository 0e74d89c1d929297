# drift-storm: five minutes after a world of large objects was filled, nothing committed for half a minute

## How it showed

Three real nodes with `--memory 1GiB`, in a release build with their files in memory, took 44,000 objects of 50,000 bytes, and were writing them over. The machine's load average was about 90.
At 300 s the writes all but stopped for 35 s, and about 1,200 tasks were answered `unavailable`. Meanwhile the stores went on growing, and the nodes' memory rose from 1.2 GiB to 1.85.
A run with 60,000 objects had reached 2,073 MiB at about that time, which is more than [the sizing](../../docs/operate/operations.md) allows.

## Cause

A guest that has been idle for five minutes drifts home, and one that is not in the cache counts as idle since its leader began. So thousands came due at once. Each cell sent 32 in every sweep, whatever their size:
64 MB a second of these, and over a gigabyte of the largest. Every leader got ahead of its disk, and then took no tasks.

## Fix

What a cell sends home counts against 1 MiB a second, and drift pauses until it is paid for. An object's size is known only after it is read, so the first sweeps go beyond that.
Objects under 800 bytes drift as fast as before. Those that follow a slot keep their own rate, but make drift wait, for five minutes at most.

## What it cost

Large guests stay on record for longer, at about a hundred bytes each.

## Tests

`large_idle_guests_drift_home_a_few_at_a_time`, in `cell/src/leader/lending/tending.rs`, fails without the fix.

The first case was run again, in a debug build. It had no such stall through all five rounds, and the nodes had at most 1,469 MiB. The longest pause between two commits was 4.7 s, where it had been 19, and 29 tasks were `unavailable`, where 3,608 had been in all.
Several leads changed in both runs, which begins the five minutes again.

## Attempts to break it

A drain or a retiring cell does not wait for drift, since the mover has its own rate. Another AI model built a runtime in which nothing ever drifts, and 16 scenarios of drains and moves, and the three sets of seeds that grow and shrink, still passed.
By reading, a disk that is slow to read lets more sweeps begin before the first is paid for. That is 32 objects for each 25 ms that a read takes, and drift then pauses for as long as they cost, up to five minutes.
