# `full-backup-disk-stays-full`: a follower could free nothing on a disk that its first chain had filled

Found by a model that had not written the code.

## How it showed

It was restarted with a `--keep` that every cut was older than, and deleted nothing, though three quarters of the disk were cuts that a fold stood for.

## Cause

Only whole chains were deleted, and never the last.

## Fix

Pruning keeps only the layers that make up the first moment that stays, also in the last chain ([600](../600-the-folder-of-a-follower.md)). If a base cannot be folded, a smaller fold is tried in turns with it. A claim is an empty file, so it needs no room.

## What it cost

Those layers are read from end to end first. If nothing has been folded, the last cut needs every file, and only more room helps.

## Tests

`a_follower_makes_room_on_a_disk_that_its_last_chain_has_filled`, in `sim/tests/seeds.rs`.
