# A backup into an existing folder could be read by every user

## How it showed

After `mkdir monday` and `backup --to monday`, the files had the mode 644 in a folder of 755. The documents say that only a backup's owner can read it.

## Cause

The command made a folder private only if it had created it, and the files got the usual mode.

## Fix

Every file of a backup is created with the mode 600. The operator's folder is left as it is.

## What it cost

Nothing. Whoever copies backups away as another user must now be given access.

## Tests

`a_backup_into_a_folder_that_others_can_read_is_private_all_the_same`, in `testing/cluster/tests/cluster/backups.rs`, which fails on fc20509. The review's own test was run again, and passes.

## Attempts to break it

Every place that creates a file was read. Only the empty file that claims the folder gets the usual mode. A trace has 600 too.

A real cluster was backed up with the umask 0, into a folder of mode 777. Every file that was left had the mode 600, and so had a trace.
