# One unreadable sector under a file with a sound twin stopped every start

Found by an AI model that tested the system and had not written it.

## How it showed

With EIO under `map.json`, `store/identity` or `store/identity.copy`, five starts of five failed.

## Cause

The fix of [bad-sector-is-never-set-aside](bad-sector-is-never-set-aside.md) covered only the log and the objects.

## Fix

Such a file counts as damaged if its twin is sound, and is written again. If neither can be read, the start still fails, and changes nothing.

## What it cost

After one passing EIO under `map.json`, that start waits for etcd, as it does for any damaged map.

## Tests

`a_map_that_the_disk_cannot_read_is_set_aside_only_if_its_copy_is_sound` and `a_file_that_the_disk_cannot_read_is_written_again_only_if_the_other_is_sound` failed before. The script that showed it passes for all three files.

## Attempts to break it

An AI model that had not written the fix tried. It put the bad sector under the map, the identity and the copy of each, on all three nodes at once, after a reboot and with etcd down. All eight starts served everything, though the one with a bad map and no etcd first waited for etcd. A lone node mended either identity file. Its map has no twin, so with that unreadable it did not start, and named the file.
