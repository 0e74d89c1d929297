# snapshot-without-proof: a snapshot replaced the last copy of commits that nobody could compare

Fixed, for the commits of which the replica knows. [The others](fork-across-terms.md#what-is-left) are open.

## How it showed

In the simulator, after a [fork](resumed-leader-forks-its-log.md) within one term. The replica with the lost commits was away until three moves of seats, or four restarts, had pushed the marks of its entries out of the others' checkpoints.
It came back, had a seat or got one, and took a snapshot like any old disk.

## Cause

A snapshot was installed unless a fork had been seen. Marks are bounded, so some forks cannot be seen.

## Fix

A snapshot is harmless if one of the marks that it brings is the replica's own, at or after its last known commit (`Group::take_snapshot`). Otherwise the replica first has its disk *preserve* it.

- The request waits in the same queue as the log's writes, ahead of the snapshot's membership and its installation. So nothing of the snapshot replaces anything, or is acknowledged, before the copy is durable. To Raft it is a slow disk, and no vote or membership changes.
- The store writes the copy as a store of its own (`store/src/preserved.rs`), and renames it when it is whole. A start deletes an unfinished one. The name has the log's last mark, so a crash leads to no second copy.
- Copies are made one at a time, on a thread of their own. They lie in `preserved/` beside `store/`, which may be set aside as a whole.
- If the copy fails, it is removed and the node stops, as on any full disk. The original is not taken for damaged.
- A leader now also keeps marks from where a learner has got, and from a snapshot that is being pulled. Otherwise a replica that needs a second snapshot would preserve the first.

## What it cost

- The replica catches up later, by the time of the copy, which was not measured. A second store's memory is in use meanwhile.
- The copy takes room [until an operator deletes it](../../docs/operate/recovery.md#data-that-is-preserved). Nothing bounds them, since any bound would lose a branch. A node without room for one stops.
- In 400 seeds with faults, 1,232 snapshots were installed and 95 copies were made. In eight other seeds that were traced, copies followed disks that had been set back or had lost the end of their log.
- Up to 16,384 more marks for each snapshot that is pulled across a checkpoint, within the old bound.
- No format changes.

## Limits

- The cell does not stop for such a branch, and `status` does not name it. The log and a counter do.
- A copy's objects can be [salvaged into a world of their own](../../docs/operate/recovery.md#data-that-is-preserved). No command merges them into the live one.
- If all other replicas restart while one is away, they forget how far it had got, and it may make a copy that nobody needs.

## Tests

- `a_branch_that_nobody_can_compare_is_kept_though_its_node_gets_a_seat_again` was an expected failure. It demanded that the branch stay in the replica's log. It now demands that the node catches up, and has exactly that log in one copy after a power cut.
- `so_it_is_though_four_restarts_have_pushed_out_its_marks` is new, with the same check.
- `a_replica_catches_up_though_its_first_pull_comes_after_many_checkpoints` now also demands that no copy is made.
- On real files: `a_preserved_replica_is_a_store_of_its_own_that_outlasts_the_original` and `a_copy_for_which_there_is_no_room_stops_the_store_and_leaves_only_the_original`.
- With real processes: `e2e/tests/cluster/preserved.rs`, which also follows the operator's steps for reading a copy.

## Attempts to break it

Two faults were found in the first version, and each test failed before its fix.

- **A copy held up the checkpoints of all other cells** of a node with fewer than six cores, which has one writer. A leader stops taking tasks when its checkpoint is too far behind. `a_copy_does_not_hold_up_the_checkpoints_of_other_cells` shows the wait.
- **Copies were deleted** when a store lost its identity twice, since they were inside it: `copies_outlast_a_store_that_loses_its_identity_twice`.

On real nodes under load, with checkpoints every 64 KiB, no copy was made after kills, pauses, reboots, a new disk, or absences in which seats moved. Of two absences in which all other nodes restarted, one led to one copy.
Without load, an upgrade from `b0c40ebb` with a node that needed snapshots made none, and that build ran on a folder with copies and left them alone.
A node with an old disk was killed 14 times under load, 13 times within a copy of some 40 MB. It ended with one copy for each of five cells, and the audit and a backup passed.
Not tried: a real power cut or a full volume during a copy, or a cell of gigabytes.

## Wrong guesses

We had thought that the store had no place for a second copy, and that each node which was long away would need one. The others keep marks for just such a node.
