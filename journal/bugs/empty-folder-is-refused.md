# `empty-folder-is-refused`: a new disk or a bucket's new folder did not count as empty

Found by a model that had not written the code.

## How it showed

`backup` and `backup --follow` refused a folder that had only `lost+found`, or the marker that a web console stores. A followed folder that had gained a `.DS_Store` stopped the next follower.

## Cause

A listing returned those as files, and a follower refused any file that it did not know.

## Fix

A listing leaves out hidden files and a few known names. In a folder that has layers, a follower passes over other files, and never deletes them. `s3:/bucket`, with one slash, is now refused, where it was taken for a local folder.

## What it cost

A folder that has only hidden files counts as empty.

## Tests

`a_folder_is_empty_whatever_a_file_system_or_a_file_browser_has_put_there`, in `node/src/backup/storage.rs`, and `old_cuts_leave_a_bucket_that_keeps_versions_and_a_folders_marker_is_no_file`, in `cluster/buckets.rs`.
