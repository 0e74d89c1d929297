# After a boot on empty folders, the right ones were condemned

Found by an AI model that tested the system and had not written it. It is also known as wrong-folder-then-reboot, which [an earlier fix had left](../170-the-check-after-the-cures.md).

## How it showed

The machines booted, and the nodes started before their volumes were mounted. With the right folders back, all three were marked, and the world waited for `accept-loss`. Nothing was lost.

## Cause

The note in memory held any folder but its own for one with a loss. It made an exception for the folder of the note before it, and after a boot there is none.

## Fix

The note holds only entries against a folder. A run that has logged none claims nothing new.

## What it cost

[What a folder has, and what its witnesses claim](../285-evidence-of-a-loss.md) has the design, its cost and what remains.

## Tests

The random lives of `store/tests/evidence.rs` failed before. `a_boot_on_an_empty_folder_is_not_held_against_the_right_one` came with the fix, and has this case alone. The script that showed it passes.

## Attempts to break it

An AI model that had not written the fix tried. It put the right folders back in six worlds that had booted on empty folders, old copies or replaced disks, up to four sets in a row, with and without etcd. All served everything. Across the upgrade the right folders were marked, in two runs of two, if 298533c1 had last been started on disks that it had replaced: upgrade-forgets-the-earlier-note.
