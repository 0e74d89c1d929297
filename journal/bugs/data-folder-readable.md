# Every user of the machine could read a node's data

## How it showed

A review of fc20509 noted that the data folder had the usual mode, 755.

## Cause

Nothing asked for another.

## Fix

`--data` and `store/` are created with the mode 700. A folder that was there already is given that mode once it is known to be this node's, so one that is refused stays as it was.
One that belongs to another user, as the root of a volume may, or that is sticky, as `/tmp` is, is left alone. `store/` within it is private all the same.

## What it cost

Whoever reads the folder as another user must now be the node's user, or root.

## Tests

`only_its_owner_can_enter_a_nodes_folder_whoever_made_it`, in `crates/node/tests/process/disks.rs`, and `only_its_owner_can_enter_the_folder_whoever_made_it`, in `crates/store/tests/opening.rs`. Both failed without the fix.

## Attempts to break it

Only by reading, and nothing was found. Data that is set aside stays inside the private folder.
