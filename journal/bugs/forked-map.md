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

A map remembers 256 writes, and every birth. A node that has been away for more writes takes a map only if no cell, roll or era in it is behind its own.

A node now registers before it reports or plans. [recovery.md](../../docs/operate/recovery.md#when-etcd-has-lost-its-data) has a way to restore etcd that the nodes always notice: delete the cluster's keys first.

### The birth stays with the data

That left three cases, which were all staged on real processes, and all lost or mixed data:

- A node that had lost both `map.json` and `map.copy` took etcd's map on trust, and erased a cell that this had abandoned, or had retired under the same number.
- Links did not compare histories. With etcd down, a replica followed the leader of another cell of its number, and took that one's entries on top of its own. Its node then panicked: "only posted letters are acknowledged".
- A mark of birth is not enough. If etcd goes back to when a cell was being founded, and all its first seats now have empty disks, it is founded again under the *same* mark.

So a cell's *birth* is now two numbers: the mark, and the nonce of the muster after which the cell began to live. A new random number would not do for the second, since one cell that is taken past founding in both
histories would then look like two. The birth is in the map, in each replica's log, and on each packet that is from or for the cell (`node/src/births.rs`).

- A node reads the births in its log before any replica starts. It stops at a map that has another, and no replica sees that map.
- A packet with another birth is dropped, and counted in `packets_of_another_history`. This is by packet and not at the handshake, because a connection can be older than the fork.
- The data of an abandoned cell is never erased. The map cannot prove that the cell did not live in another history, and if it did not, the data is a few entries. A retired cell's is, since the cell itself said that it had closed.

## What it cost

The map has a new field, `ancestry`: up to 5 KiB for the writes, and about 20 bytes for each cell that there has ever been. A packet is up to 13 bytes longer for each cell that it names. The state in a replica's log has a new encoding.

After two maps are joined, a muster also waits for the nodes that only the older one had seated. Maps that cannot be joined need an operator, even if the cell in question was still empty.

## What is left

- An old map passes for current if no node that reaches etcd has seen a later one. That is [etcd-goes-back-unnoticed](etcd-goes-back-unnoticed.md).
- A node that has lost both its maps saves etcd's before it has read its log. If it then stops, those two files must be moved aside by hand, as it says.
- If every node with a later map has lost it, a cell that the old map has abandoned keeps its data, but does not run.

## Tests

- `a_restored_etcd_whose_map_has_been_edited_past_the_real_one_loses_no_cell`, on real processes. With fc20509's binary it fails: the node's map loses cell 6.
- `nodes_notice_a_restored_etcd_from_which_the_map_was_deleted` follows the documented way. With fc20509's binary it fails, since the rolls are believed.
- `a_node_stops_and_keeps_its_data_if_etcd_has_other_cells_of_the_same_numbers`, and six tests in `descent.rs`, for code that is new.
- `no_cell_is_born_while_a_node_has_data_of_one_that_the_map_has_forgotten`, which failed before its part of the fix.
- On real processes, and each failed before the births were kept with the data: `a_node_that_has_lost_both_its_maps_keeps_a_cell_whose_number_was_given_out_again`, which was an expected failure,
  `a_node_that_has_lost_both_its_maps_keeps_a_cell_that_an_old_map_has_abandoned`, `a_replica_does_not_follow_the_leader_of_another_cell_of_its_number`, and
  `a_node_stops_and_changes_nothing_if_its_cells_have_been_founded_again_on_empty_disks`. In the last two, both histories are played by real nodes. There are three more in `births.rs`, and two in `descent.rs`, for code that is new.
- Seed 32060 was run again, and passed with 56,575 commits. The old map had been edited to version 34, against the real one's 32, and cells 6 and 7 kept their seats. It passed once more with the births in the logs, with 40,477 commits.

## Attempts to break it

- **A damaged `map.json` broke it.** The node took an old map on trust, in which its cell was abandoned, or was another cell that had retired. It erased its replica, which was the only one.
  So a node now keeps `map.copy` too, and holds etcd's map against that. It costs a second synced file for each change of the map.
  `a_node_with_a_damaged_map_keeps_a_cell_that_an_old_map_has_abandoned` and `a_node_with_a_damaged_map_keeps_a_cell_whose_number_was_given_out_again` failed before, on real processes. Their forks are made by editing the map.
- Two clusters grew from three nodes to five and were drained again, under checked payments. Meanwhile etcd was given an earlier map 18 times, mostly edited past the real one: while cells were born, slots moved and cells retired.
  Both finished reshaping, all nodes became ready, and every wallet was right.
- `map.copy` was tried on four real nodes. One that was killed and had its `map.json` damaged came back with both files sound. **One whose `map.copy` was damaged left it so, and said nothing.**
  A start now writes it again, and says so. `a_damaged_copy_is_mended_at_a_start` failed before.
  By reading, a copy is ignored unless it has the store's cluster and name, and etcd's cluster.
- **That mending had three flaws,** found by reading. It wrote `map.copy` before the folder had been accepted, it copied a `map.json` of another cluster than the store's, and it passed over a copy that could not be read in silence.
  Now the copy is mended only when the node is admitted, such a `map.json` is refused before anything is written, and an unreadable copy is reported and left alone, since it may be the newer.
  `another_clusters_map_is_refused_and_not_copied` failed before, and so did the test of cells that are founded again, with "the folder was written to". The two warnings have no test.
- **A damaged `map.json` was renamed before its folder was refused.** Now that waits until there is a map to save in its place. `a_node_with_a_damaged_map_keeps_a_cell_whose_number_was_given_out_again` demands it, and failed before.
- **A joined map could seat a node that had left it,** if the cell came from the other history. Only members are replaced, so the cell stayed a replica short, and the world was never reshaped again.
  Such a node is now a member again, and draining. `a_drained_node_that_the_other_history_still_seats_is_replaced` failed before.
- **No honest cluster stopped, or dropped a packet,** in these runs on real processes. Four clusters each grew by a node and shrank again three times, under checked payments. As the new cells were founded, or left `Founding`,
  etcd's map was deleted or set back to their birth, in half the runs with a power cut of every node. Each drain had a power cut of one node. Each world was then backed up, restored into a new one, and lost its power.
  In another, two cells were abandoned, and their data was kept. The world grew again, and was restarted and backed up, and a node was drained.
- **One honest node could be stopped.** Only a node without a seat in a new cell has saved the map in which that leaves `Founding`. Then etcd is wiped, the seats lose power, and they hold a second muster before that node is back.
  The cell then had two foundings, though its data is one. A birth has only the low half of a muster's nonce, so now a muster that finds data on *every* seat of a new cell keeps that half (`name_founding`). No encoding changes.
  `a_new_cell_that_is_mustered_again_with_all_its_data_is_the_same_cell` failed before. It is in the simulator, which joins no maps, so it compares the two births. It was not staged on real processes.
  If a seat's disk is lost as well, that node still stops, and keeps its data: the blank disk might have been erased after the cell had lived and moved on. `one_that_is_mustered_again_beside_a_blank_disk_is_another` pins that.
- **The map's size** had been measured without the foundings. With them, the largest world's takes 504 KiB. With 80,000 retired cells too, it takes 1,277 KiB of the 1,536 that etcd allows, and
  three nodes with 8,000 retired cells take 85 KiB. Nothing is ever forgotten, so that is a limit on a world's life.
- With the checks in `births.rs` taken out, both tests of a node that has lost both its maps fail, and so does `a_replica_does_not_follow_the_leader_of_another_cell_of_its_number`.
- On real processes, a map from before a `recover` was put back into an empty etcd by the lost majority, before the survivor came with the later one. [Nothing was lost](survivor-forgets-release.md#attempts-to-break-it).

Another AI model took `name_founding` out, and its test failed. The rest was only read. It takes two cells for one only if etcd goes back to the same founding twice, and all the seats' disks are emptied in between.
