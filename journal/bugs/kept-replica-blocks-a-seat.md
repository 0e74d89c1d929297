# kept-replica-blocks-a-seat: after `recover`, an honest replica that was kept in doubt needs an operator

Fixed. Nothing was lost, and no answer was wrong. It was the price of [erased-without-proof](erased-without-proof.md) and [recover-erases-by-position](recover-erases-by-position.md).

## How it showed

In the simulator, in an attempt to break the first of those fixes. A leader died with an entry that never committed, and lost its seat. When it returned, its replica stopped and kept its data.
The cell then lost its majority, was recovered without that replica, and gave its node a seat. The replica stopped again, and the seat stayed vacant. After a reboot of the cell's nodes, the muster waited for it, and the cell served nobody.

Random runs find it too, as `no progress: cell 0 should be on …`. In seed 107389972605, node 1 led until 0.2 s after its successor's election, lost its seat, and kept its data when it was dismissed.
`recover` later went on from node 4 alone, and node 1 got a seat, which stayed vacant. So it went for node 5 in seed 314258989859, which was paused as a leader until it had lost its seat.
Neither trace shows whether the last entry had committed.
In seed 8272611444, node 4 lost its seat while it was down, and returned with an old copy of its disk. That log ended at entry 43, and the leader's nearest mark was that of entry 1, so nothing could be compared.
`recover` later went on from node 5, and node 4 got a seat.
Seed 7363673361 ended likewise, but its replica was kept for [a reason that is cured](marks-dropped-after-a-restart.md).

## Cause

A replica of an earlier era is erased only if `recover` gave it up, or the cell can show that its whole log is part of its own. This one's node was healthy, so nobody named it, and its last entry is not the cell's.
A node has room for one copy of a cell, so the seat cannot be filled while that one stays.

## Fix

In `replication/survivors.rs`. Nothing tells its last entry from [the last copy of a commit](recover-erases-by-position.md), so the replica [preserves](snapshot-without-proof.md) its data, and is erased once that copy is durable. It does so only if:

- its map is of a later era, and gives its node a seat;
- it has not seen a fork;
- it has asked the cell about its last known commit, and the cell's mark is its own. If the cell has dropped that mark, an earlier one of the same term must not differ. The cell answers only once it is released, is proved to be the later, and the survivors' log reached that far.

So a replica that can be seen to have commits which the cell lacks still stops, and waits for an operator to choose.

It is safe for the cell because the replica had stopped for good, and had no vote in the new era. It is then erased as one that `recover` has given up is, so musters and memberships see nothing new.

## What it cost

A copy of the replica, until an operator deletes it. One more small packet in each tick while it is in the way. The wire is the same.
A branch that cannot be recognised is now reported by a warning and a counter, where the node used to be not ready.

## Two recoveries

An era's origin recorded where the survivors' log had ended, and so said nothing of any era but the one before. A replica that had missed two recoveries got no answer, and blocked its seat as before.

That looked rare, and was left. But **one** `recover` can begin two eras. In seed 6034644965 of 4caf4877, the tool died once the cell had been founded again, and the survivor rebooted at once. The second run began another era.
A replica that had been dismissed earlier, and kept its data, was then given a seat, and the cell stayed on two voters.

The cell's own log knows where each of its eras ended, since the first mark of each term is kept (`replication/marks.rs`). So `Marks::had_reached` now answers for any era, and the origin no longer records an end.
For the era before, that is the same answer as it was. The comparison of digests that follows is unchanged.

An era is forgotten after 16,384 later terms, if the marks are full. Such a replica stops and keeps its data, as one does whose commits the cell lacks.

## Attempts to break it

The first change was read, and no fault was found. The copy itself [was tried on real nodes](snapshot-without-proof.md#attempts-to-break-it), but making way has run only in the simulator.

## Tests

In `sim/tests/scenarios/dormant.rs`:

- `a_cell_that_was_recovered_without_it_needs_no_operator_after_a_reboot` was an expected failure, and passes unchanged. So do the two seeds and 8272611444, each with one copy.
- `after_a_recovery_without_it_it_takes_a_seat_and_its_data_is_preserved` replaces a test which demanded the stall.
- `it_takes_a_seat_though_it_has_missed_two_recoveries` was the expected failure, and now also demands the vote. `it_takes_a_seat_though_recover_was_interrupted_and_its_survivor_has_rebooted` stages seed 6034644965, and failed first.

In `unasked.rs`:

- `a_disk_from_before_two_recoveries_that_has_nothing_of_its_own_joins_by_itself` replaces a test which demanded the stall.
- `a_replica_with_the_last_copy_of_a_commit_keeps_it_though_it_has_missed_two_recoveries` shows that such a replica is still not erased.
