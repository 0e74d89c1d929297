# `pruning-pulls-a-restore-away`: a follower deleted the cut that a restore was loading

Found by a model that had not written the code.

## How it showed

With `--keep 60s`, the restore of a cut that was 30 s old began to load, and lost its files. It could not be run again, and the new cluster took no other cut. `history` once failed in the same way.

## Cause

Pruning knew of no reader.

## Fix

A restore *pins* its layers with an empty file, which it renews each minute, and which outlasts its death by a quarter of `--keep`, or ten minutes if that is more ([600](../600-the-folder-of-a-follower.md)).
One that cannot write there first copies its moment to a temporary folder. `history` begins again if layers have gone meanwhile.

## What it cost

A restore that is given up keeps its cuts for that long. One without the right to write needs room for one backup, and goes on unprotected if it has none. If it is killed, and its cut is deleted before it runs again, the new cluster must be emptied, which the error now says.
`export` and `diff` pin nothing. They fail if their cut goes, and can be given a later one.

## Tests

`a_cut_that_a_restore_has_begun_with_outlasts_its_keep_and_the_restores_death`, in `cluster/followed_folders.rs`. The seeded test of the folder pins too.
