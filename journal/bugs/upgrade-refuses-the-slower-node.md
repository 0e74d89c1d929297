# An upgrade refused the slower node

Found by an AI model that tested the system and had not written it. Nothing was lost.

## How it showed

All nodes of 298533c1 were stopped, and the new ones were started at once. One was paused while the old leases ended. It exited, and said that another node spoke wire 10, though none did.
That happened in 3 runs of 3, and once without a pause, on a very busy machine.

## Cause

A new node waits up to 8 s for the old leases to end. It read the nodes' keys again, but never the map. So another new node that had registered and reported meanwhile was judged by its old build.
[refused-for-a-past-build](refused-for-a-past-build.md) had left this race open.

## Fix

The node reads the map again after each look at the keys (`etcd/doorstep.rs`). A key that shows a node to have registered is then never newer than the map. That also holds for a change of certificates.

## What it cost

One more read of the map for each look at the keys, while the map has a node that this one could not work with.

## Tests

`a_node_is_not_refused_for_one_that_was_upgraded_after_it_read_the_map`, on a real etcd, failed before. The script that showed it passed, in one run.

## Attempts to break it

An AI model that had not written the fix killed three nodes of 298533c1, started the new ones at once, and stopped the leader of a three-member etcd 2.8 s later. In 4 runs of 4 in which they talked to a follower, all three exited and blamed a node of wire 10, though none ran. In two runs in which they talked to the member that stopped, and two without the election, all started. Three upgrades of five nodes with TLS passed, with nodes paused for up to 12 s, and once etcd for 2.5 s.
