# zones-stay-crowded: after a zone had been away, cells kept their majority in one zone for good

## How it showed

A review of fc20509 had six nodes in three zones (`zones`, seed 32032). One zone was away until its replicas had been rebuilt, and came back. A minute later five of twelve cells had a majority in one zone, and the loss of that zone stopped the world.

## Cause

The planner moved replicas only to even out the nodes. It never made a cell more crowded, but had no reason to make one less so.

## Fix

A follower moves whenever a zone with fewer of its cell's replicas has a free node with a share (`planner/balance.rs`). That comes before evening out, which cannot undo it.

## What it cost

Zones now come before even load at all times, as they did at the founding and in rebuilds. So the first node of a third zone is given a replica of every cell, one at a time. `status` does not show crowding.

## Tests

`cells_are_spread_over_the_zones_again_when_a_lost_zone_is_back`, in `control/tests/planner.rs`, failed before the fix. Seed 32032 was run again, and passed with 76,501 commits.

## Attempts to break it

The planner was given 300 random clusters, of 3 to 11 nodes in up to five zones, with unequal shares, spares, and three or five replicas. Each grew, lost a node and got it back.
The planner always came to rest, and no cell was left crowded while a roomier zone had a free node.
