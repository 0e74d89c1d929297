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

`a_leader_that_stays_ahead_of_its_disk_hands_over_and_its_cell_goes_on`, in `testing/sim/tests/scenarios/disks.rs`, failed without the fix.

## Attempts to break it

In the simulator, a leader whose log hangs hands over too. When all three disks hang for 12 s, the cell goes on afterwards.

**A disk that stalls for 4 s at a time broke it.** It catches up for a moment in between, which starts the 5 s afresh. The leader stayed, and its cell answered about 100 tasks in 32 s, against 600 in 9 s after a handover. No answer was wrong.

## The second fix

A replica now also runs up a debt of time while it is ahead, and pays it off at a quarter of that pace (`cell/src/replica/lag.rs`). At 5 s it is *lagging*, until the debt is paid.
So a disk that is behind for more than a fifth of the time lags sooner or later.

A leader that lags hands over only to a follower that does not, and a follower that lags says so, and is not handed the lead. So the lead stays put while all disks are slow.
This is weaker than stopping: a leader that is stopping, hung, or ahead for 5 s on end still hands over to a follower that lags. One rule for both would have left the lead on a disk that hangs, whenever the others were merely slow.

It cost a new message between replicas, `Lagging`. A node gets its leads back 20 s after its disk has recovered. If it keeps up as a follower and not as a leader, the lead goes there and back at most every 25 s.
A leader that is behind for a fifth of the time or less keeps the lead, and so does one whose followers lag too, though less.

`a_leader_whose_disk_stalls_again_and_again_hands_over` was the expected failure, and is unchanged. It fails without this fix, and so does a test with 4 s between the stalls, in which the lead must move once and return.
A third stalls all three disks for 90 s, and allows two changes of leader. Then the leader's disk hangs, and it must hand over.

## Attempts to break the second fix

**It had caused a new stall.** A leader that had lost its seat, as in a drain, would not hand over to a follower that lags either. So if the only sound disk was drained, the drain waited for as long as the others lagged.
Such a leader now hands over as one that is stopping does. `a_node_that_is_drained_gives_up_a_lead_though_all_other_disks_stall` failed without that.

The lead did not flap. In the simulator, stores stalled for 4 s at a time, for four minutes, with four seeds each. With only the leader's stalling, it moved once if the gaps had 8 or 12 s, and never with 15 or 20 s.
With all three stalling, and gaps of 2 to 12 s, it moved twice. The two tests of a leader that stalls fail with the fix taken out.
