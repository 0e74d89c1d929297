# One slow disk stopped the cells that its node led

## How it showed

The independent check gave one node of three syncs of 300 ms, and wrote heavily for 30 s: `stage.py heavy_writes --how lagging --players 2 --seed 11137`. That node kept its leads, and its cells took no tasks
and lent nothing for about 140 s after the load had ended. Other players' tasks were rejected as `unavailable`, while two sound replicas stood by. No answer was wrong.

## Cause

A leader that is [ahead of its disk](leader-outruns-its-disk.md) now refuses work. It gave up its lead only if [a thread had stopped](hung-disk-keeps-the-lead.md), and a slow disk keeps making steps.

## Fix

A replica that has been ahead of its disk for 5 s on end behaves like one on a stalled node. It hands the lead to a follower that has caught up, and takes none until it is no longer ahead.

## What it cost

A lead may move back and forth while such a load lasts, with at least 5 s between two handovers from that node. Tasks still wait for those 5 s.

## Tests

`a_leader_that_stays_ahead_of_its_disk_hands_over_and_its_cell_goes_on`, in `crates/sim/tests/scenarios/disks.rs`, failed without the fix.

## Attempts to break it

In the simulator, a leader whose log hangs hands over too. When all three disks hang for 12 s, the cell goes on afterwards.

**A disk that stalls for 4 s at a time broke it.** It catches up for a moment in between, which starts the 5 s afresh. The leader stayed, and its cell answered about 100 tasks in 32 s, against 600 in 9 s after a handover. No answer was wrong.
This is open. The expected failure is `a_leader_whose_disk_stalls_again_and_again_hands_over`. Left to try: go by the share of recent time that it was ahead.
