# A node that was given another's id answered for its disk

The manual admitted that an old map gives out an id twice, and said that no commit is lost. The author of the fix found the loss.

## How it showed

A spare got the id 4, took a dead node's seats, and committed with n1. Then n1 got an old disk, and etcd and the other nodes' maps went back to before the spare, which was down. Another spare joined, and got the id 4. The cells went on without the first.

## Cause

The best log named node 4, so the muster waited for it, as it should. The new node came with an empty disk, and was taken for the old one.

## Fix

A new node is a *stranger* to each cell until the planner has seen that cell's roll undoubted (`control/src/strangers.rs`). It starts no replica of such a cell, so the muster waits on.
A node that no other cell needs gives up the id when its first owner returns.

Ids drawn at random would only make it rarer, since they have 16 bits. Names in the handshake would not help, since no running node knows the first owner's. Neither was built.

## What it cost

One field in a new node's entry in the map, and one more write of the map for each join. If the forgotten node itself returns with an empty folder, the cell now waits for `recover`: nothing tells it from another.

An id can still be given twice. If both owners come to hold replicas, the one that returns stops, and keeps its data, as before.

## Tests

`a_node_that_is_given_a_forgotten_nodes_id_does_not_answer_for_its_disk`, on real processes, failed without the fix.
