# `versioned-bucket-keeps-the-erased`: a bucket with versions kept every deleted cut

Found by a model that had not written the code.

## How it showed

Two periods of `--keep` after an erasure, the account could be exported from the bucket's old versions.

## Cause

A deletion only hides a file there.

## Fix

If a deletion leaves a marker, the marker and each version are deleted by their ids (`node/src/backup/versions.rs`). A follower first writes and deletes an empty file, and refuses the bucket if that fails.

## What it cost

Three requests for each file in such a bucket. Its credentials need `s3:DeleteObjectVersion`, and a bucket that locks its objects can no longer be followed into. Versions that 0.4 has hidden stay.

## Tests

`old_cuts_leave_a_bucket_that_keeps_versions_and_a_folders_marker_is_no_file`, in `cluster/buckets.rs`.
