# given-up-majority-runs-on: tasks are lost that a majority commits after `recover` has given it up

**Open.**

## How it shows

Two nodes of three are cut off from the third, from etcd and from the operator, who runs `recover` without them. They still have players, and acknowledge their tasks. When the network is mended, the world goes on from the survivor, without those tasks.

## Why it stays

To the two nodes, a minority and etcd are cut off, which is a fault that they must survive. Only a lease in etcd could tell them otherwise. Every commit would then need that lease, and an outage of etcd would stop the world. [Journal 290](../290-what-cannot-be-fixed.md) has a check of this argument.

## Its test

`known_bug_a_majority_that_recover_has_given_up_acknowledges_nothing_that_is_then_lost`, in the simulator's `out_of_reach.rs`. Without `recover`, the same task outlasts the split.
