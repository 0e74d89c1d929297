# runaways-leak: each runaway handler kept its replica's memory for good

## How it showed

In a review of 4caf4877, 100 MB of objects were rewritten between runaways. Three of them took a node from 542 to 1,213 MiB. Without runaways it stayed at 494.

## Cause

A runaway's thread is parked where it is, with its replica and all that its handler has allocated.

## Fix

Past a budget, the node hands over its work and [runs its program again in the same process](../147-runaways-take-nothing-from-others.md), with the same bans.

## What it cost

The node's players reconnect, and its caches are cold. Growth after a first runaway counts whatever its cause, so a node that was still warming up may restart once for nothing.

## Tests

`a_lone_node_gets_back_what_runaways_hold_and_keeps_its_bans` and `the_nodes_of_a_cluster_get_back_what_runaways_hold`. Thirty runaways each hold 50 MiB, and every node ends within 200 MiB of where it began.

## Attempts to break it

A model that wrote none of the cure made these, with [the independent check](../170-the-check-after-the-cures.md).
`many_runaways` had a lone node run its program again under load. Its threads came back, its bans stayed, and nothing was lost.
