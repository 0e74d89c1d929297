# failed-up-deletes-a-live-world: `cluster up` deleted a world that had opened

Found by an AI model that tested the system and had not written it.

## How it showed

One node of three was paused during `cluster up --restore`. The world opened, and a player committed ten tasks. At its timeout the command killed all nodes, and deleted their folders.

## Cause

Any failure of a new cluster's first `up` was taken to mean that it had never come up.

## Fix

Once any node has saved a founded map, the command neither stops nor deletes anything, and says how to go on. It looks again after it has killed the nodes, before it deletes.

## What it cost

Such a cluster must be stopped by `cluster down`, and its folder removed by hand.

## Tests

`a_first_up_that_fails_after_the_world_has_opened_leaves_it_serving`, in `cluster/tests/cluster/mistakes.rs`, failed before.

## Attempts to break it

An AI model that had not written the fix tried. It killed one node of three during `cluster up --restore`, once before the world was founded and once just after. The first time the folders were removed, and the second time the nodes were left running. Both times the same command then finished the restore, and a player went on from the backup's state.
