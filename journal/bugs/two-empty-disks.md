# two-empty-disks: a cell went on in silence from its one stale disk

## How it showed

A review of fc20509 staged it, in the simulator and on real processes. One replica is cut off while a seat moves to a newcomer. The newcomer and the leader commit, and both come back with empty disks.
The cell should refuse to start. It went on from the stale disk, without those commits.

## Cause

The muster asked the disks who had been a voter, and the only disk that was left did not know of the newcomer. The disks cannot say: a newcomer's looks just like one that has been emptied.

## Fix

etcd records who has had the cell's data (`Wish::holders`), from the nodes' reports, until the cell no longer needs them. A muster refuses if more than half as many holders as there are seats have empty disks.
A leader promotes a learner only once it is a holder, so there is no moment at which a newcomer's acknowledgement counts and etcd does not know of it.

If a muster has no majority without an empty disk, that disk gets a vote at once. At first that was left as an exception, and it lost a commit in the simulator: a newcomer stood in for a dead node,
lost etcd, and committed with the leader. Both disks were emptied, and the dead node came back and went on without that commit. Now a voter that a muster has made neither acknowledges entries nor sends any
until its map names it as a holder (`Setting::is_unrecorded`). The survivors of a `recover` do not wait, since that must work without etcd.

## What it cost

A newcomer gets its vote one round trip through etcd later, and not while etcd is down. A node that has rebooted or lost its disk is a holder already, and does not wait.
A cell that needs a newcomer after a muster commits that round trip later, and not while the newcomer is cut off from etcd. If it needed a snapshot, the leader hears of it only with its next offer, four election timeouts later.
A node stays a holder when its disk is emptied, until the cell is seen to go on from a `recover`.
The map and the nodes' reports have a new field each.

## Tests

- `two_empty_disks_are_noticed_though_the_third_has_missed_a_move` and `a_newcomer_gets_no_vote_until_etcd_knows_that_it_has_data` (simulator). Both failed before the fix.
- `nothing_commits_on_a_disk_that_has_its_vote_from_a_muster_and_would_not_be_missed` failed before the rule for musters. `a_cell_that_has_mustered_a_newcomer_goes_on_once_etcd_knows_that_it_has_data` shows that the wait ends, also after a snapshot.
- `only_a_disk_that_has_had_data_can_have_lost_it` (`cell`). It has the four cases of the test of the rule that it replaces.
- The review's stage on real processes was run again with its seed, and passed.

## Attempts to break it

The review's own simulator test passes unchanged, and the unit test fails without the count of holders. 3,100 random runs in the simulator aimed reboots, restarts, cuts, snapshots and one old or empty disk at strikes and changes of voters, with 2 to 5 replicas.
Two of them found a bug that this fix had caused: [dismissed-replica-taken-for-a-lost-disk](dismissed-replica-taken-for-a-lost-disk.md). It had caused [refused-again-after-recover](refused-again-after-recover.md) too.
The rule for musters came later. A second AI model read it, and ran it with [random runs](first-machine-taken-for-proof.md#attempts-to-break-it) that harm only one disk, so they could show a stall but no missed loss. They showed none. The model has it now, as `await-the-listing`, and showed that [an old map got round it](holder-by-an-old-map.md).
By reading, the wait also ends once a change of membership has committed without that voter. A majority then has an entry that names it.
