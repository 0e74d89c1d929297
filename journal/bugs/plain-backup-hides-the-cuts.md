# `plain-backup-hides-the-cuts`: a plain backup and a follower both succeeded in one folder

Found by a model that had not written the code.

## How it showed

They began within 40 ms on one empty folder. Readers then took the plain backup for every time, while the follower went on reporting cuts.

## Cause

The follower listed before it claimed, and a reader did not list a folder that had `backup.json`.

## Fix

The follower lists after it has claimed, and goes on only once the other's claim has been withdrawn. Readers refuse a folder that has both, and say which files to move.

## What it cost

Reading a plain backup takes one listing.

## Tests

`of_a_plain_backup_and_a_follower_that_start_together_on_one_folder_just_one_is_refused`, in `sim/tests/seeds.rs`, and `a_folder_that_has_both_a_plain_backup_and_cuts_is_refused`, in `cluster/followed_folders.rs`.
