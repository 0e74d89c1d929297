# unasked-node-erased: after `recover`, a node that it had never heard of was erased, with the last commits

## How it showed

On real processes, in a test of what [moved-seat-forgotten](moved-seat-forgotten.md) had left. Two seats move to new nodes, n4 and n5, which commit and are switched off. etcd is wiped, n1 gets an old disk, and the map that is put back lacks both.
The cells wait, and an operator runs `recover --accept-data-loss`. It goes on from the old disks. When n4 was started again, it erased its replicas within a second. Nobody had named it in `--lost`, and nobody could have.

For such a cell `recover` also said: "a majority is left. Nothing is lost, unless a disk is an old copy". That is true to the letter, but the cell was waiting because a disk may be just that.

## Cause

A cell that `recover` has released tells every replica of the first era to erase itself. That is right for those that the operator gave up. n4 put its map back, the two maps were joined, and so the cell learnt where to tell it.

## Fix

Two maps are not joined if one has recovered a cell, and the other has a holder of that cell whose name the first has never known (`check_recovery_knew_of` in `control/src/descent.rs`). The node stops with `parted ways`, and keeps its folder.
The operator [chooses a side](../../docs/operations.md#when-etcd-has-lost-its-data).

On a doubted roll, `recover` now says that all tasks since a move are lost if the cell has moved to nodes that are switched off.

## What it cost

Such a node needs an operator, even if it has nothing that the others lack. So does any node whose map names it. No encoding changed.

## What is left

The cell still goes on without those commits, since the operator has said so. They can be had back only by giving up all that has happened since.

By reading, the node is still erased in three cases: if its own map does not yet name it as a holder, or it has lost that map; if a new node has since been given its name; and if it returns in the seconds between `recover`'s survey and the new era's arrival in etcd.

## Tests

- `a_node_that_recover_could_not_ask_stops_and_keeps_its_data`, on real processes, failed first with three erased replicas. It ends by choosing the newcomers' side, and reads their commit back.
- `a_map_is_not_joined_with_one_in_which_recover_has_never_heard_of_a_holder` (`control`) has both orders, a long absence, and three pairs of maps that must still be joined.

## Attempts to break it

None yet by anybody else.
