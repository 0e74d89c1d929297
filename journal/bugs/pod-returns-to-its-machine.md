# A folder that returned to a machine was taken for one with a loss

Found by an AI model that tested the system and had not written it.

## How it showed

Two nodes moved to other machines with their volumes, and after a full stop landed on their first machines. Both marked their sound disks as having lost writes, and the world asked for `accept-loss`.

## Cause

The first machine's note named the folder's last write there. A later write by another run looked just like a fork.

## Fix

The log keeps where it and the objects stood at each of the last 1,024 starts that were not proved. If the note would have vouched for one of those, the folder has lost nothing that this machine knows of. It is still not proved.

That list has since given way to [a history of the folder's runs](../285-evidence-of-a-loss.md).

## What it cost

Such a start writes up to 32 KiB more.

## Tests

`a_folder_that_returns_to_a_machine_has_lost_nothing_unless_it_left_as_an_old_copy` failed before.

The script that showed it passes, with a small game of the same tasks in place of the new `bank`.

## Attempts to break it

An AI model that had not written the fix tried. It killed all three nodes ten times, and started each on one of three machines of its own at random, for which folders of notes stood. The world came back each time without `accept-loss`, and had every task.
