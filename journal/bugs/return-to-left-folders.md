# Most of a cell's nodes return to folders that they had left, and serve the old state

Found by a model that had not written the code. It is open.

## How it shows

Two nodes of three are moved to other machines, and the cell commits there. Then the third node and etcd go down, and both start again on their first machines, which have not rebooted. They elect a leader, and serve the state from before the move.

## Cause

Each old note vouches for its old disk. To the two nodes this is a restart of two processes beside a dead third, which must work without etcd.

The manual had said that one such node is enough. Nobody has shown that. A node was moved by a muster, as a stand-in and by an ordinary change, and sent back while etcd was away or wiped. In all six cases the cell waited, and lost nothing.

## The cure that was not built

A restarted voter could count only once it has read a map without a doubt, or heard every node on its roll. That stops two nodes that return together, and not three, so it only narrows [the limit on old majorities](../290-what-cannot-be-fixed.md).

And it would make an ordinary double fault need an operator whenever the roll is doubted, which [a cure for a resumed etcd](../660-a-newcomer-doubts.md) would make common. The planner's node dies, and a second process is down for 8 s. No leader can end the doubt, and the dead node cannot be heard. So the restarted voter would never count.

## Tests

The simulator's `left_folders.rs` has the six cases, and that double fault, which goes on. `known_bug_two_nodes_that_return_together_to_folders_that_they_had_left_serve_no_old_state` is expected to fail.
