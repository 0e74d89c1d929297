# survivor-forgets-release: after one `recover` and a reboot, the lost replicas could take the cell back

Fixed.

## How it showed

In the simulator. `recover` went on from n1, a task was acknowledged, and n1 lost its power. n2 and n3 came back, and so did n1, which then waited for etcd.
`docs/operate/backup.md` promises that such replicas erase themselves when they hear of the survivor. They led on.

Random runs followed: one recovery of three or five replicas, with or without etcd, and then 25 crashes, reboots, returns, cuts and outages of etcd. Four of 150 ended badly, in two ways.

- In one, the old majority led in the survivor's era, with the log that lacked the survivor's tasks. It was held, and advised finishing `recover`, which would have lost them.
- In three, the cell never had a leader again. It said that disks were empty or lost. By reading, `recover` refuses such a cell, since none of its voters is missing.

## Cause

1. A replica learned that its cell was released from the committed log. After a restart it does not know what is committed until there is a leader, and a held cell writes no checkpoint. So it told nobody to erase anything.
2. A leader took in any replica that said hello, even one of a later era. Raft then took over that replica's term, and with it its era.
3. etcd lists the nodes that have had a cell's data, and a muster refuses if most of those are empty. The list could still have the replicas that the survivor had told to erase themselves.

## Fix

1. The release is saved with the replica's term and vote. It reaches the disk before any task that follows it.
2. A leader takes in no replica of a later era.
3. Until a recovered cell has logged a membership of full size, only its own voters count as emptied, provided that no majority of them is unheard or blank.

## What it cost

A byte or a few in a replica's saved state, and one write of it for each recovery. A survivor that is held stays out of the cell when the lost majority returns, until its folder is moved away as `docs/operate/backup.md` says.
A cell no longer notices that most of its disks are empty, if the rest are also old copies from just after a recovery.

## Tests

In `sim/tests/scenarios/backups.rs`, one for each cause. Each was seen to fail without its cure, the third without a first form of it.

1. `a_lost_majority_is_erased_by_a_survivor_that_has_rebooted_and_waits_for_etcd`
2. `a_lost_majority_does_not_take_in_a_survivor_and_its_era`
3. `replicas_that_a_recovery_has_erased_unseen_by_etcd_are_not_taken_for_lost_disks`

## Attempts to break it

The first cure alone made the stall more common, in 9 of the 150 runs, since more replicas were erased. The first form of the third ignored etcd's list only if the map had missed the recovery.
That passed the 150, but left at least six stalls in 600. The second form passed all 600, with no false rivalry. It was then made to go by the newest membership in the log, not the applied one, and the 600 were not run again.
The random runs are not in the repository. The independent check's `lost_majority_returns` has since staged the first story on real processes, under load, and passed. It was not run without the cures.

**The third cure let a cell forget.** A learner that had gone down just after the recovery still had the short membership, however long ago that was. When it returned, all its voters had been replaced, and the disks of their successors were empty.
The muster went on from the learner's data, where it should have refused. Only the voters of a short membership can show that the cell has not grown, so they must now be heard.
`empty_disks_are_noticed_though_the_only_data_is_from_just_after_a_recovery` failed before.

Later, two cases were run on three real nodes, and both kept the survivor's task and passed an audit of payments. In one, the recovery had no etcd, the survivor lost its power, and the lost majority was back 5 s before it. Both were erased while etcd was still down.
In the other, etcd lost its data as the survivor lost its power, and the lost majority had 20 s in which to put its old map back.

The way back that `docs/operate/backup.md` offers after a recovery has failed had no test, though etcd by then has the survivors' era and roll. `lost_nodes_that_turn_up_after_a_recovery_has_failed_lose_nothing` passed at once, even with a stale replica back 30 s before the other.
