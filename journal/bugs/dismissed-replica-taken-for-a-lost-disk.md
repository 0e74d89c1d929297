# dismissed-replica-taken-for-a-lost-disk: a cell refused for good, with one disk lost

## How it showed

The fix of [two-empty-disks](two-empty-disks.md) caused it. It was found in the simulator, in 2 of 3,100 random runs that aimed reboots and one bad disk at changes of voters.
A node is dismissed from a cell and erases its replica, just as the planner gives it a seat there again. Before it has caught up, another node loses its disk, and a third reboots.
The cell then said for good that "2 of its 4 replicas have empty disks", though two disks had everything.

## Cause

The planner took the node's last report, from before the erasure, to mean that it had the data. So it became a holder, and a holder with an empty disk counts as a lost one.

## Fix

A node that has data and is not a holder says so with the edition of the roll that it sees, and the planner believes only the present edition (`Report::new_holder`). A replica is dismissed only under a map that
does not need it, and that map has ended its time as a holder.

## What it cost

A field in the nodes' reports, and one more report from each new holder. A node must have the present roll to become one.

A map that is put back after etcd has lost its data can still name a holder that has been dismissed since. That became [a bug of its own](erased-holder-taken-for-a-lost-disk.md), which is fixed.

## Tests

`a_replica_that_its_cell_has_dismissed_is_not_taken_for_a_lost_disk` (simulator) failed before the fix.

## Attempts to break it

It was read, and its test was run. No new case was staged, and nothing was found. A node that leaves the roll and comes back does so under a later edition, so its old report does not count.
While the edition keeps changing, a newcomer waits longer to become a holder.
