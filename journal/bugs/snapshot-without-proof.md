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
- If the copy fails, it is removed and the node stops, as on any full disk. The original is not taken for damaged.
- A leader now also keeps marks from where a learner has got, and from a snapshot that is being pulled. Otherwise a replica that needs a second snapshot would preserve the first.

## What it cost

- The replica catches up later, by the time of the copy, which was not measured. One of the store's two writers is busy meanwhile, and a second store's memory is in use.
- The copy takes room [until an operator deletes it](../../docs/operations.md#data-that-is-preserved). Nothing bounds them, since any bound would lose a branch. A node without room for one stops.
- In 400 seeds with faults, 1,232 snapshots were installed and 95 copies were made. In eight other seeds that were traced, copies followed disks that had been set back or had lost the end of their log.
- Up to 16,384 more marks for each snapshot that is pulled across a checkpoint, within the old bound.
- No format changes.

## Limits

- The cell does not stop for such a branch, and `status` does not name it. The log and a counter do.
- No command reads the tasks out of a copy. The store opens one like any other, but no node has been run on one.
- If both of a store's identity files are damaged, its copies move with it to `store.damaged/`, which the next such damage may delete.

## Tests

- `a_branch_that_nobody_can_compare_is_kept_though_its_node_gets_a_seat_again` was an expected failure. It demanded that the branch stay in the replica's log. It now demands that the node catches up, and has exactly that log in one copy after a power cut.
- `so_it_is_though_four_restarts_have_pushed_out_its_marks` is new, with the same check.
- `a_replica_catches_up_though_its_first_pull_comes_after_many_checkpoints` now also demands that no copy is made.
- On real files: `a_preserved_replica_is_a_store_of_its_own_that_outlasts_the_original` and `a_copy_for_which_there_is_no_room_stops_the_store_and_leaves_only_the_original`.

## Wrong guesses

We had thought that the store had no place for a second copy, and that each node which was long away would need one. The others keep marks for just such a node.
