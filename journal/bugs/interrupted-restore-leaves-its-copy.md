# `interrupted-restore-leaves-its-copy`: Ctrl-C left a copy of the world in `TMPDIR`

**Fixed.** It was found by an AI model that attacked the fixes of backups and of worlds, and had written none of them.

## How it showed

Each interrupted restore from a folder that could not be written left all objects in a temporary folder, where `--keep` does not reach.

## Cause

The folder was removed by a destructor.

## Fix

The copy's files have no names on the disk, so they go with the process, even if it is killed.

## What it cost

Nothing.

## Tests

`a_file_can_be_read_though_it_has_no_name_on_the_disk`.
