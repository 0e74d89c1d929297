# `lost-completion-fails-a-backup`: a backup failed if the answer to an upload's completion was lost

Found by an AI model that tested the system and had not written it.

## How it showed

A proxy before the bucket dropped the answers to the request that completes an upload in pieces. The backup failed, though its file was stored whole.

## Cause

The request is sent again, and a store that has completed the upload no longer knows it.

## Fix

Each upload stores a random mark in its file's metadata. If the store does not know the upload, but has the file with that mark, it has succeeded (`crates/node/src/backup/bucket.rs`). The file's size would not do, since an earlier try may have left another of the same size.

## What it cost

One header for each file. With a store that drops metadata, such a backup fails as before.

## Tests

`an_upload_whose_completion_goes_unanswered_succeeds_only_if_the_stored_file_is_its_own` failed without the fix. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix reran the first case against MinIO. With the completion's answer lost, or turned into a 500, the backup succeeded, and all 260 objects of 200 KB were restored. It failed, as it should, when the upload was never completed, and when the file's mark was missing or another.
