# two-backups-one-bucket: a backup succeeded, and another had deleted its files

Found by an AI model that tested the system and had not written it.

## How it showed

Two backups began at once in one folder of a bucket. One failed. The other exited with 0, and `restore --check` refused it.

## Cause

The claim was a plain write of one name, so both made it. The loser then deleted its parts, whose names were the winner's too. The claim was also removed before the manifest was written.

## Fix

Each backup writes a claim of its own name, and goes on only if a listing then shows nothing else. Of claims that meet, the first by name waits for the others to go.
The claim stays until the manifest is there, and a part is deleted only while the claim is.

A conditional write was not used, since a store that ignores the condition would bring the bug back unseen.

## What it cost

One more listing. The store must list what has been written, as S3 and MinIO do.

## Tests

`of_two_backups_into_one_folder_one_is_refused_and_the_other_is_whole`, in `sim/tests/scenarios/overlapping.rs`, failed before.

## Attempts to break it

An AI model that had not written the fix tried. It started five backups at once into one target, 12 times: four each into a bucket on MinIO, a folder and a shared folder, with and without a trailing slash. Each time exactly one succeeded, and `restore --check` passed it. A backup also came out whole when a proxy dropped the first reply to each of 12 writes, listings and deletions.
