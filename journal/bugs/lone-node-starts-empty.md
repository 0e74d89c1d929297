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

## Attempts to break it

An AI model that had not written the fix reports this.

A tester flipped one bit of the manifest of a lone node that had been upgraded from 298533c1 and killed twice under load. In that one run the node stopped, said why, and moved nothing. With the bit put back it started, and all 12 balances were exact after 34,028 payments.
