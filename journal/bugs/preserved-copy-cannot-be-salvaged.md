# preserved-copy-cannot-be-salvaged: the copy of a retired cell seemed to be empty

Found by an AI model that tested the system and had not written it.

## How it showed

A node preserved a replica, and a later drain retired that cell. The manual's steps for reading the copy then printed `Backed up 0 objects`, and exited with 0.

## Cause

The steps took the node's present map, by which the cell is gone. A salvage that left out every cell was accepted.

## Fix

A node gives each copy that has no map its own, within a second, and the steps take that. Copies from earlier releases get one at the first start. A salvage of no cell is refused.

## What it cost

A copy whose cell was retired before the upgrade still cannot be read by these steps, unless an older `map.json` of that node was kept.

## Tests

In `cluster/tests/cluster/preserved.rs`, `a_salvage_of_no_cell_is_refused` failed before. `the_objects_in_a_copy_are_salvaged_into_a_world_of_their_own` now takes the copy's map.
The script that first showed the bug follows the old steps, and passes with the new ones.

## Attempts to break it

An AI model that had not written the fix tried. It salvaged copies whose node had lost its seat, in 3 runs, and copies that 298533c1 had made before an upgrade, in 2. All gave objects; no cell was retired. Comparing keys showed that objects on loan are in no copy's salvage, in 7 runs of 7 (salvage-drops-what-was-on-loan). With a map that 298533c1 saved, the steps wait for an etcd that they forbid, in 3 of 3 (old-copy-waits-for-etcd).
