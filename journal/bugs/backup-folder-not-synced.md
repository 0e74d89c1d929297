# backup-folder-not-synced: a power cut could lose a backup that had been reported as made

Fixed.

## How it showed

By reading, in a search for other cases of [blobs-folder-not-synced](blobs-folder-not-synced.md), and then under `strace`. No backup was seen to be lost on a real file system.

## Cause

`backup` synced its files and its folder, but not the folders above, in which it had just made that name.

## Fix

It makes its folder as a node does, with `create_folder`.

## What it cost

One sync for each folder on the path. Folders that it makes above its own are no longer private.

## Tests

`a_backup_syncs_the_folders_that_name_its_own`, on real processes, failed before the fix.

## Attempts to break it

Only read, and nothing was found. A folder that can be written to but not read cannot be synced, so a backup into a new folder there is refused before it begins. The files are still private, and so is the folder that holds them if `backup` made it.
