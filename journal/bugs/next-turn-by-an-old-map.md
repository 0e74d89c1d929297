# next-turn-by-an-old-map: `next-turn` approved a stop by an old map

Found by an AI model that tested the system and had not written it.

## How it showed

A spare had lost its link to etcd. A node was added, took replicas, and died. `next-turn` asked the spare, and named a node whose stop cost a cell its majority.

## Cause

It took the map of whichever node answered first, and asked nobody whom that lacked.

## Fix

It asks every member for its map's version, and goes by the newest. A node that only the newer map has is not ready until it has been asked.

## What it cost

Two requests to each node in place of one.

## Tests

`next_turn_goes_by_the_newest_map_that_any_node_has`, in `cluster/tests/cluster/mistakes.rs`, failed before.

## Attempts to break it

An AI model that had not written the fix tried. It asked only a spare that had restarted without etcd, after a node that the spare did not know had joined and taken replicas. With all nodes well, `next-turn` named an old node, and also the new one. With the new node paused, it refused the old one, and still named the new one. That was one run.
