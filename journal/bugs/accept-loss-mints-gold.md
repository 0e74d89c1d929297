# accept-loss-mints-gold: after `accept-loss`, both sides of a payment had the gold

Found by an AI model that tested the system and had not written it.

## How it showed

Two nodes had one replica of each cell. A player paid 100 gold to one in the other cell, the payer's disk went back to before that, and the loss was accepted. The two then had 100 and 200.

## Cause

To accept a loss only removed its mark. The cell went on in the same era, and nobody compared it with the cells that had acted on what it had forgotten.

## Fix

The mark is renamed, and stays until the node's replicas have caught up. If a commit may have been on only such disks, the muster founds the cell as `recover` would: from the disks that it hears, in a new era, and held.
The leader's node then runs the comparison of `recover`, and releases the cell if nothing has seen what it lacks. Otherwise it logs why, and the cell stays held for a salvage.

A lone node is no exception, since its map may know of moves that its old disk does not.

## What it cost

A world that is torn now stops, where it used to serve wrong values. One that is whole waits for the comparison, which needs a leader in every cell, and the nodes' admin ports. Without those, `recover --accept-data-loss` does it.

## Tests

In `cluster/tests/cluster/accepted_losses.rs`:

- `a_cell_that_has_lost_what_another_acted_on_is_held_for_a_salvage` failed before.
- `a_cell_that_has_lost_nothing_that_another_has_seen_goes_on_by_itself` passes with and without the fix.

The script that first showed the bug waits for all nodes to be ready, so it now ends there: the payer's cell is held.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester put old disks back and accepted the loss in 12 clusters of one to four nodes, and in `dev`: with `--secure`, stopped nodes, kills, wiped proofs, an absent or emptied peer, and up to three losses in a row. Four clusters and `dev` went on by themselves with the right sum of gold, and eight were held as torn. No gold was made. When the right folders were put back after that verdict, the node asked for a second `accept-loss`; in both runs that gave it, one of which also needed `recover`, every balance came back.
