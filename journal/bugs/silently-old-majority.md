# silently-old-majority: old disks are served if every witness goes back with them

**Open.**

## How it shows

All nodes and etcd lose power, and come back with copies from before a commit. The world is served as it was then, and nothing says so. A copy of a world of one node is the commonest case.

## Why it stays

Suppose that the power had failed just as the copies were made. Every node and etcd would then start with the same bytes, and the world must go on after a power cut. So no rule can tell the two apart. [founder-is-a-world-of-one](founder-is-a-world-of-one.md#what-it-costs) has the same argument for one node, and the options that were weighed.

## Its test

`known_bug_disks_that_go_back_with_every_witness_are_not_served`, in the simulator's `out_of_reach.rs`. If only one disk and etcd go back, the commit is kept.
