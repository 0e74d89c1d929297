# `local-restore-cannot-be-run-again`: `cluster up --restore` took a later cut when it was run again

Found by a model that had not written the code.

## How it showed

It was killed while it loaded from a folder that was being followed. The same command then failed with `it holds part of another backup`.

## Cause

It wrote the cut's time into its marker, and never read that back.

## Fix

Without `--at`, it takes the marker's time.

## What it cost

Nothing.

## Tests

`a_local_restore_that_is_run_again_goes_on_with_its_own_cut`, in `cluster/followed_folders.rs`.
