# released-on-an-old-map: after etcd had lost its data, a draining node was let go while it still had a vote

## How it showed

Seed 704526386003, at 5eb8b41, in a sweep of new seeds. Cell 0 waited for good for node 5, which had been drained and thrown away. No answer was wrong.

## Cause

Node 5 had been given a seat, and was then told to drain. The cells' seats and rolls went back to a map from before it had the seat. No cell of that map needed it, so the planner released it at once, and its disk was thrown away.
A moment later the logs showed that it was a voter. A map that is put back [vouches for no roll](wiped-etcd-old-roll.md), but the release of nodes believed it.

The seed keeps the order to drain while the seats go back. On real nodes it takes an operator who gives that order on the old map, before a node with a later one has reached etcd.

## Fix

No draining node is released while any cell's roll is doubted (`planner/lives.rs`).

## What it cost

After etcd has lost its data, a drain ends only when every cell has had a leader again.

## Tests

`no_drained_node_is_released_until_the_rolls_of_a_map_that_was_put_back_are_confirmed` failed before the fix. The seed passes, and is in `failed-seeds.txt`. So do 2,000 new seeds with rollbacks.

## Attempts to break it

3,000 more new seeds with rollbacks passed. By reading, the doubt always ends, since any leader ends it. Reading found three gaps. Each was then staged, in a test that failed, and is cured.

- **A node was released in the very pass in which the planner noticed an etcd that was restored in silence,** or in any pass before that. So the lack of a doubt is no longer enough: every cell's leader must report the
  map's own edition of its roll. The test is `no_node_is_released_on_a_map_that_a_cell_knows_to_be_old_or_has_not_confirmed`. The first test's reports now have leaders, or it would release nobody.
- **A cell that was born in the lost history held back no release.** Now none is released while a node reports a cell that the map has never had:
  `no_node_is_released_while_one_has_data_of_a_cell_that_the_map_has_forgotten`. If every replica of that cell is down, the drained node among them, nothing can tell. The cell then loses one replica, as by a death.
- **`drain` believed the old map's list of nodes that have left,** and `cluster drain` would have removed the folder of one that had joined again. It now waits while a roll is doubted, or has a node that the map lacks,
  and says why: `nor_does_one_that_was_put_back_since_the_node_may_have_joined_again`.

These were staged on the planner and on the command's logic, and not on real processes. Their cost: a drain does not end while any cell has no leader, even one that never had that node.

**A node that had lost both its maps believed the old map's list too,** and stopped with the advice to empty its folder. That was staged on real processes, with a map in etcd that was edited to say so:
`a_node_that_has_lost_both_its_maps_is_not_told_to_empty_its_folder_by_an_old_map` failed first. Such a node now waits for a later map, and says to keep the folder. The cost: one that really was drained, and has lost both maps, waits too,
where it used to exit. Another AI model only read this fix, and found no new bug: the node writes nothing while it waits, and one with either map still exits.

Another AI model read the first three cures, and found nothing. No new case was staged.
