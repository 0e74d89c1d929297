# found-counts-no-spare: `found --nodes 4` waited for ever beside three nodes and a spare

The planner counted only nodes with a share, while the log said "4 have registered".

## Fix

Spares count, once the other nodes are enough for a cell's replicas. Without that condition, a spare that registered early would have a world founded with two replicas.
The log says how many of the nodes are spares, and gives that rule.

## Test

`spares_count_towards_the_founding_but_not_in_place_of_the_replicas`
