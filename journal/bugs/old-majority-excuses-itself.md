# Old copies that had served could excuse each other

No release has it. It came with [the claims of format 9](../301-a-loss-is-judged-by-places.md).

## How it showed

Most of a cell's disks went back to old copies, and nothing showed it: the machines had rebooted, and etcd was as old or was wiped. The old state was served, as in every release.
Then a node rebooted by itself, and the others took it in. If an etcd or a note that knew of the lost writes returned after that, this node was not marked. So the cell could go on in silence, where 92b0118b would by then have stopped it.

## Cause

A replica that a running group took in [moved its bound](../301-a-loss-is-judged-by-places.md#attacks-on-it) to its log's end, which is in a later term than what was lost. The store saw the same as when a sound group mends one old copy.

## Fix

Old disks can begin to serve in two ways: by a muster, or on notes that are as old. Both leave a trace that costs nothing to keep.

- A membership has the term of its group's muster. If that is later than the bound, the group may be of old disks. This also covers a node that missed the muster.
- A replica that is counted under the identity of an earlier run has been believed for its note.

After either, a running group moves the bound only as in 92b0118b: if the folder is marked, or cannot ask etcd. The flag `is_mustered` is gone.

| option | why not |
|---|---|
| Keep each term's last index, and look the witness's place up | Not built. The old copies muster from the same term as the lost branch did, so they use the very same terms again, and soon have that place. And a tail that was honestly replaced is at a place that the log lacks |
| Name each term, or each muster, at random, and keep those names through snapshots | It would tell the branches apart. But it changes memberships and every record, for an alarm that comes after the loss has been served. Not built |
| Move the bound only if the folder is marked, or has not heard etcd | It cures this. But a copy that a group mends while etcd is wiped is then marked by a restored one, even if that group has never stopped. `evidence.rs` forbids that |

## What it costs

An old copy that is mended while etcd is wiped or old, and that has been through a muster or a restart since its bound last moved, is marked when a later etcd returns. It then catches up again, as under 92b0118b.
The history is written once more in each run, when the replicas are first counted.

## Tests

In `store/tests/losses.rs`, `an_old_folder_that_its_like_have_taken_in_again_is_marked_when_a_witness_returns` was the expected failure. Two more cover the node that misses the muster, and the old notes.
`old_copies_that_have_served_and_rebooted_one_by_one_are_all_marked_by_a_later_etcd` does it on three real nodes.

## What is left

As in 92b0118b, a node of the old majority is excused if it gets an empty disk, or reboots and catches up while etcd is out of reach. That is just how a sound group mends it.
So it is if the old majority began on old notes, with no muster, before this node's copy was started or before the upgrade.
The empty disk, the lack of etcd and the old notes each have an expected failure in `store/tests/losses.rs`.
