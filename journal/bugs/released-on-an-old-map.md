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

3,000 more new seeds with rollbacks passed. By reading, the doubt always ends, since any leader ends it. These gaps were only read, and are not cured:

- A node can still be released in the very pass in which the planner first notices an etcd that was restored in silence.
- A cell that was born in the lost history is not in the map, and so holds back no release.
- `drain` believes the old map's list of nodes that have left. While it waits for a doubted roll, it may say that no replica is left to move, and give no reason.
