# added-nodes-relieve-no-full-disk: growth did nothing when it was needed most

A model that had not written the code found it.

## How it showed

Three nodes had disks that were 76 to 81% full, and two empty ones were added, as the alert advises. After 90 s those had no replica. `status` said that all was well.

## Cause

Two steps of the planner waited for each other. A cell is born only if as many nodes as it has replicas have room, and the old nodes had none.
Moving replicas to the new nodes would have made some, but that was put off until the world had all of its cells.

## Fix

Replicas are evened out also while a birth, a retirement or a move of slots [waits for room](drain-fills-every-disk.md#fix). The old nodes lose replicas, and then have room for the new cells. `status` says what waits meanwhile.

## What it cost

Such growth copies some data twice: as a replica, and then into the new cells.

## Tests

`new_nodes_relieve_disks_that_have_no_room_for_a_new_cell`, in `control/tests/planner.rs`, failed without it.
