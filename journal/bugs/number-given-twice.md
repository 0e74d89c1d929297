# An old map gives a node's id out twice

The manual admits this, and says that no commit is lost. The author of other fixes suspected a loss, and staged it. **There was none.**

## The suspicion

A spare gets the id 4, takes a dead node's seats, and commits with n1. Then n1 gets an old disk, and etcd and the other nodes' maps go back to before the spare, which is down. Another spare joins, and gets the id 4.
The best log names node 4. The guess was that a muster would take the new node's empty disk for the first one's, and go on.

It does not. While a roll is doubted, the muster allows that such a replica may have moved (`check_no_move_is_forgotten`), and waits.

## What was tried

A new node started no replica of a cell until the planner had seen that cell's roll undoubted. That was built, and is [a patch that is not merged](number-given-twice.patch). On real processes the first owner then took its id back, and the cells went on whole, with no operator.
It was taken out, since it saved no commit, and added a field to the map and a rule to each join. It would not help once both owners hold replicas.

Ids drawn at random have only 16 bits. Names in the handshake were not built: by reading, two owners that run at once are to the others like two processes of one node, whose replicas have different identities.

## Why it stays

The nodes that know better are down, and a node must be able to join while some are. The patch delays every join, and saves no commit.

## Tests

[`number-given-twice.py`](../../testing/open-bugs/cases/number-given-twice.py) shows two nodes with one id, and is expected to fail. Nodes whose names end in different numbers get those as their ids, and are spared.
`a_node_that_is_given_a_forgotten_nodes_id_does_not_answer_for_its_disk` has the suspected loss, on real processes.
