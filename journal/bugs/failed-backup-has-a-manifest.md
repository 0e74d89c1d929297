# failed-backup-has-a-manifest: a failed backup left a `backup.json`

Found by an AI model that tested the system and had not written it.

## How it showed

The disk filled while the manifest was written. The command failed, and left the file cut short.

## Cause

It was written under its final name.

## Fix

On a disk it is written as a draft, synced and renamed. If writing it fails in any way, it is removed.

## What it cost

One more sync.

## Tests

`a_file_that_is_written_in_one_go_is_never_there_in_part`, in `node/src/backup/storage.rs`, failed before.

## Attempts to break it

An AI model that had not written the fix tried. It made the command's syncs fail from each of the 15 on, and its renames from each of two on. Each of the 17 backups failed, and none left a `backup.json`. Nor did one into a bucket whose uploads could not be completed.
