# drain-fills-every-disk: a drain stopped the nodes that were to stay

Two models that had not written the code found it apart from each other. The second called it `drain-fills-the-other-disks`.

## How it showed

Four nodes had disks that were 72 to 90% full, and one was drained. The manual said that the drain would wait. About 20 s later two or all three of the others had stopped with `No space left on device`, and no task committed.
Neither `drain` nor `status` had warned. Lowering `--cells-per-node`, or draining a dead node, takes the same path.

## Cause

The planner asked for room before it gave a node a replica. But a drain first *retires* the node's cell, whose objects go to the cells that stay, and that step asked nothing.
The retiring cell's own replicas free their space only later.

## Fix

- **Every step of the planner that sends data goes through one account of room** (`planner/room.rs`). A cell begins to retire only if all of its data, with half as much again for garbage, can be shared out among cells whose nodes have room. It must be all, since a cell's stage never goes back. Slots go only to a cell whose nodes have room.
- **A cell that cannot retire is treated as one that stays,** so its replicas leave a draining node like any others. A spare with room then lets the drain end.
- **What waits is said, by one rule** (`planner/waits.rs`): a step that does nothing, and would do something with endless disks, waits for room. The map has the sentence, with the nodes that lack it, and `status` and `drain` print it. That covers rebuilds, births and more replicas too.

With the same scripts no node stops, and both commands say what waits. If a disk fills meanwhile all the same, movers send nothing more to its cells.

To refuse the drain was the other way. But room can go after the order is given, and a lowered share cannot be refused.

## What it cost

A drain may wait where it would just have fitted, since the space that the retiring cell will free is not counted.

## Tests

In `control/tests/planner.rs`, `no_cell_retires_until_the_others_have_room_for_its_data_and_the_map_says_so` and `a_spare_with_room_lets_a_drain_end_though_the_cell_cannot_retire` failed with the check taken out.
`a_rebuild_that_has_no_room_is_named_in_the_map` and `a_drain_says_what_the_planner_waits_for` cover the reports.
