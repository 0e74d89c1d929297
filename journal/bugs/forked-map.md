# forked-map: after etcd was restored, live cells were founded again, and their real replicas erased themselves

## How it showed

A review of fc20509 staged it on real processes (`etcd_goes_back`, seed 32060). etcd was saved at map 7. A fourth node joined, and cells 6 and 7 were born and filled, at map 25.
All machines rebooted, and etcd was restored. New nodes started first, and edited the old map up to version 34. The old nodes then took that map, the planner bore other cells 6 and 7,
and all six real replicas were told that their cell had moved on.

## Cause

Maps were compared by `version`, and an etcd that has gone back gives each version out again. So it does with cells' numbers and nodes' ids. Reading found three more cases:

- A map from the time when a cell was being founded could give that cell up. It then counted as gone, and a replica erases itself if its cell is gone.
- A new node could be given the id of one that the old map lacks. A running node that had lost its id went on under it.
- A node reported, and could plan, before it had put its own map back.

## Fix

Every write of the map to etcd leaves a random mark in it, and so does every birth of cells (`control/src/descent.rs`). A node takes a map only if that has the mark of its own.
Otherwise it joins the two. Each cell is as far on as in either, whoever has a seat in either is on its roll, and the result vouches for no roll. A cell that was given up is listed as such,
and ranks below one that has lived. Of two nodes with one id, the one without replicas stops, and takes another id at its next start.

If both maps have a cell of one number from different births, or a node with replicas under one id, they cannot be joined. The node stops, and changes nothing. A replica is erased only when its own node's
map no longer needs it, so it is no longer erased for another cell of its number.

A map remembers 256 writes and 256 births. A node that has been away for longer takes a map only if no cell, roll or era in it is behind its own.

A node now registers before it reports or plans. [operations.md](../../docs/operations.md#when-etcd-has-lost-its-data) has a way to restore etcd that the nodes always notice: delete the cluster's keys first.

## What it cost

The map has a new field, `ancestry`, of up to 10 KiB. After two maps are joined, a muster also waits for the nodes that only the older one had seated. Maps that cannot be joined need an operator, even if the cell in question was still empty.

## What is left

- An old map passes for current if no node that reaches etcd has seen a later one. That is `etcd-goes-back-unnoticed`.
- The marks of births are in `map.json` and `map.copy`, and not in a replica's log. A node that has lost **both** takes etcd's map on trust, and relies on the other nodes to have corrected it.
  While it runs, and has a cell that the map has never heard of, no cell is born. If it comes after that number has been given out again, or the cell abandoned, its replica can still be erased.
  The expected failure is `a_node_that_has_lost_both_its_maps_keeps_a_cell_whose_number_was_given_out_again`. What is left to try is to keep the mark with each replica's data.
- Links between nodes do not compare marks. A node that reaches the other history's nodes, but not etcd, does not erase a cell that its own map needs. From reading, its replica could still take
  another cell of its number for its own, if one node has a seat in both and was emptied in between. That was not staged. The mark in each replica would cure it too.

## Tests

- `a_restored_etcd_whose_map_has_been_edited_past_the_real_one_loses_no_cell`, on real processes. With fc20509's binary it fails: the node's map loses cell 6.
- `nodes_notice_a_restored_etcd_from_which_the_map_was_deleted` follows the documented way. With fc20509's binary it fails, since the rolls are believed.
- `a_node_stops_and_keeps_its_data_if_etcd_has_other_cells_of_the_same_numbers`, and six tests in `descent.rs`, for code that is new.
- `no_cell_is_born_while_a_node_has_data_of_one_that_the_map_has_forgotten`, which failed before its part of the fix.
- Seed 32060 was run again, and passed with 56,575 commits. The old map had been edited to version 34, against the real one's 32, and cells 6 and 7 kept their seats.

## Attempts to break it

- **A damaged `map.json` broke it.** The node took an old map on trust, in which its cell was abandoned, or was another cell that had retired. It erased its replica, which was the only one.
  So a node now keeps `map.copy` too, and holds etcd's map against that. It costs a second synced file for each change of the map.
  `a_node_with_a_damaged_map_keeps_a_cell_that_an_old_map_has_abandoned` and `a_node_with_a_damaged_map_keeps_a_cell_whose_number_was_given_out_again` failed before, on real processes. Their forks are made by editing the map.
- Two clusters grew from three nodes to five and were drained again, under checked payments. Meanwhile etcd was given an earlier map 18 times, mostly edited past the real one: while cells were born, slots moved and cells retired.
  Both finished reshaping, all nodes became ready, and every wallet was right.
- `map.copy` was tried on four real nodes. One that was killed and had its `map.json` damaged came back with both files sound. **One whose `map.copy` was damaged left it so, and said nothing.**
  A start now writes it again, and says so. `a_damaged_copy_is_mended_at_a_start` failed before.
  By reading, a copy is ignored unless it has the store's cluster and name, and etcd's cluster.
