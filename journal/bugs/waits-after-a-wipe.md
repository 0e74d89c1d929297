# waits-after-a-wipe: after etcd has lost its data, a cell with a sound majority may need `recover`

**Open.** Nothing is lost, and no answer is wrong. It is the price of [moved-seat-forgotten](moved-seat-forgotten.md), [first-machine-taken-for-proof](first-machine-taken-for-proof.md),
[stranger-stands-in](stranger-stands-in.md) and [forgotten-muster](forgotten-muster.md), each of which lost commits. But it breaks the promise that a fault costs only time.

## How it showed

Those pages foresaw it. etcd has lost its data, and a replica has an empty disk or is missing. A second has rebooted, or is off the roll. The cell then says that a replica "may have been moved", and waits.

Some of the last runs, on c1445e6, showed that it is wider than they say. It is enough that a leader has *proposed* to strike a node off, though that never committed.

- The independent check's `old_etcd --how restored,empty,soon`, seed 80115. Five cells went on, and the one that a paused node had led did not. Its cause is from reading.
- Seed 80019 of the same run, which is `run.py` with `blackout churn hand_back` on four nodes. The reader who ran it put it down to this bug. Its logs were not kept.
- The simulator's seed 710087413972, with five replicas. The leader's last entries had a roll of three, of which two then got old disks. The simulator's judge knows only of strikes that have been applied, and was left as it is. So this seed fails. Seed 726167014034 is like it.

The line of seed 80019 failed again on b4a63c8, with [seed 91019](../../docs/independent-check.md#on-b4a63c8). There an old disk was enough. It was from before two replicas had been rebuilt on its node, and so was empty for those cells.
[Seeds 92041 and 92052](../../docs/independent-check.md#on-b4e5069), on b4e5069, stalled in the same way, on six nodes and on five.
So did [seeds 93041 and 93052](../../docs/independent-check.md#on-517444c), on 517444c. There the line of seed 80115 stalled again too, with seed 93115, in three cells of six.

It can also strike after the doubt has ended. [Every voter is then a holder](holder-by-an-old-map.md#what-it-cost), even a blank newcomer whose vote a muster has kept vacant. If another disk is emptied before that one has data, the cell says that two are empty.
A leader's report does not tell etcd which votes are vacant. To add that was not tried.

## Cause

A disk is also empty when its replica has been moved away, and only etcd knew where to. With one more replica that cannot prove that it is current, the cell may have gone on with nodes that the old map does not name.

## Why it stays

The nodes and etcd hold the same as in the runs that lost commits, which those pages stage. So a cell that went on here would go on there. A strike that was only proposed is no different: the disk that is now empty may have acknowledged it.

Start every node that the cluster has had. If the cell still waits, [`recover`](../../docs/operations.md#when-etcd-has-lost-its-data) ends that, and then loses nothing.

## Tests

`a_cell_with_two_whole_disks_of_three_needs_no_operator_after_a_wipe`, in the simulator, is expected to fail. So is `a_newcomer_that_was_blank_when_a_doubt_ended_is_not_taken_for_a_lost_disk`.
