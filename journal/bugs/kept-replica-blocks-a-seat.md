# kept-replica-blocks-a-seat: after `recover`, an honest replica that was kept in doubt needs an operator

**Open.** Nothing is lost, and no answer is wrong. It is the price of [erased-without-proof](erased-without-proof.md) and [recover-erases-by-position](recover-erases-by-position.md).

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

## Why it stays

Nothing tells it from a replica with [the last copy of a commit](recover-erases-by-position.md) that the survivors never had. It used to be erased when it lost its seat, and so were such copies, which is worse.
No cure was built. The data could be set aside, but the store has no place for a second copy of a cell. Or the planner could pass over that node, which does not help a cluster that has no other.

The node is not ready, and `status` says why. [Start it with an empty folder](../../docs/operations.md#data-that-is-kept-in-doubt).

## Tests

In `sim/tests/scenarios/dormant.rs`:

- `a_cell_that_was_recovered_without_it_needs_no_operator_after_a_reboot` is expected to fail.
- `after_a_recovery_without_it_it_takes_a_seat_only_once_its_folder_is_emptied` passes. It shows that the data is kept, that both stalls give their reasons, and that the remedy works.
