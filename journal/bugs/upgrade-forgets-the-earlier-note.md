# The upgrade forgot the right folder after a start on a wrong one

Found by an AI model that tested the system and had not written it. No release had it.

## How it showed

298533c1 was started on empty folders, and refused. The new build was then started on old copies, and served 10 objects of 10 at old versions. If the wrong start had been on disks with more writes, the new build refused the right ones.

## Cause

During a loss, a note of format 7 is the wrong folder's, and the right folder's follows it. [The new reader](../285-evidence-of-a-loss.md) threw the second away.

## Fix

The claim is made of the earlier note, with the cells that have logged since. It is dropped only if that loss has been accepted.

298533c1 also let the wrong folder overwrite etcd's milestone. So a folder that matches the earlier note settles whatever was witnessed until the end of the wrong run.

## What it cost

A milestone from before the end of the wrong run is not held against that folder, even if it never reached etcd before. 298533c1 ignored it too.

It also ignored a later one. That is now judged, since the node may have gone on elsewhere. So a second wrong start under 298533c1, on another machine and a disk with more writes, marks the right folder.

## Tests

`a_start_on_a_wrong_folder_before_the_upgrade_does_not_change_which_is_the_right_one` and `the_right_folder_lacks_only_the_cells_that_logged_in_a_wrong_one_before_the_upgrade` failed before. The script that showed it passes in both forms.

## Attempts to break it

An AI model that had not written the fix tried. It started three nodes on four kinds of wrong folder in a random order, up to three of them before the upgrade, in 8 runs. All 32 wrong starts were refused, and in 6 runs the right folders then served everything. In the other 2, 298533c1 had overwritten etcd's milestones and a reboot had taken the notes, and that release refuses the right folders too. In 4 more runs a loss from before the upgrade was accepted under its old code, and the folders that had been given up were then refused.
