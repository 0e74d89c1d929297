# `copy-takes-the-originals-folder`: a copy's follower took over the live world's backups

Found by a model that had not written the code.

## How it showed

A copy that was started with `cluster up --copy` ran `backup --follow` with the original's `--to`. The live world's follower ended, and the folder's last cut was the copy's.

## Cause

A folder knows its world by the cluster's id, and a copy has the original's.

## Fix

The nodes of a copy have a `--copy-name`, which `--copy` chooses at random, for `dev` too. It is mixed into the id that they show to commands, to backups and to each other. So a folder refuses the copy, a command refuses admin addresses of both, and their nodes get no link.
[Journal 620](../620-which-world-and-which-build.md#copies) has the other options.

## What is left

A copy that nobody declares has the same bytes as a cluster that has moved, so a folder still takes it for the original. That is a copy of real machines without `--copy-name`, and one that 0.4 made.
A follower must go on after a move, so no rule can refuse it. [`copy-takes-the-originals-folder.py`](../../testing/open-bugs/cases/copy-takes-the-originals-folder.py) shows that, and is expected to fail.

## Test

`a_copy_is_another_world_to_a_following_backup_and_to_any_command_at_every_start` failed without the fix.
