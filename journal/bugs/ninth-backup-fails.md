# ninth-backup-fails: a backup failed where it should have waited

Found by an AI model that tested the system and had not written it.

## How it showed

Beside eight slow exports, a backup failed after its `--patience-s`.

## Cause

A full node gave the same answer as a job that gets no further.

## Fix

It says that it is full. The tool then gives up its places on all nodes, and asks again about once a second, for as long as it takes. If it kept them, two tools could wait for each other for ever.

## What it cost

Those that wait are let in in no order.

## Tests

`a_ninth_backup_waits_for_longer_than_its_patience`, in `sim/tests/scenarios/overlapping.rs`, failed before. `backups_that_wait_do_not_wait_for_each_other` runs twenty at once.

The script that first showed the bug also demands that all eight exports outlast the backup, which a backup that waits cannot meet. It passes without that line.

## Attempts to break it

An AI model that had not written the fix tried. It started 12 backups of 38 MiB at once into a bucket, at 4 MiB/s and with a patience of 5 s, so that four had to wait for longer than that. All 12 succeeded, and `restore --check` passed each.
