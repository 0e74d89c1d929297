# A lone node moved its only copy aside

Found by an AI model that tested the system and had not written it.

## How it showed

With one wrong bit in its manifest, a lone node moved its store to `store/damaged/`, and said that it would catch up from the others.

## Cause

The store did not know whether there were others.

## Fix

If the map has a cell whose only copy is on this node, a damaged store is refused and left as it is. After a run that found damage, each start checks every object, so a file that has been put back is enough.

## What it cost

With `--replicas 1`, such a node stays down until an operator acts.

## Tests

`a_lone_node_with_damage_stops_and_moves_nothing_and_goes_on_once_the_file_is_mended` failed before with "the only copy was set aside". The script that showed it passes.
