# news-reaches-nobody: above 64 nodes, a new leader was announced to almost no node

To keep many elections from opening every link, [the links dropped news](../191-planning-in-few-rounds.md#news-of-leaders) for a node that had been sent nothing else.
But a follower talks to its two fellows only. So when it took over, the gateways of its players heard nothing, and each waited 250 ms or more before it tried another replica.
If that was the other follower, its answer was news too, and was dropped. The gateway then sent every task by way of that follower.

It was found by reading, while the rule was being copied into the simulator.

## Fix

The cell decides, and the links send whatever they are given (`cell/src/replica/news.rs`). Its books name the cells with which it has exchanged letters, and those survive a failover.
A new leader tells the nodes of those cells' replicas. A working cell has dealt with nearly all, a resting one only with those that work, and a new one with none. An answer to a sender is always sent.

A gateway on a node with no partner's replica still waits for its timeout, once.

## Test

`a_new_leader_tells_its_partners_at_once_and_a_stranger_when_it_asks`, and the simulator's seeds with `+large`. The old rule was outside the simulator, so the test never ran against it.
