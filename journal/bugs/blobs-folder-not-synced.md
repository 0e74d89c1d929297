# A folder was never synced

## How it showed

A review of fc20509 replayed a store's system calls on a model of a disk that keeps only what POSIX promises. After 216 of its simulated power cuts, the store took itself for damaged.
A power cut on every node could have done that to every replica. It was not seen on a real file system.

## Cause

`fjall` syncs a new file of large values, and then names it in its manifest, but never syncs the folder that holds it. A node also created its `--data` folder without syncing the parent.

## Fix

There are [no such files any more](garbage-never-collected.md). The engine does sync the folder of its tables.

A node makes its folder with `unzoned_store::create_folder`, which syncs every folder above it. That includes those that were there already, which a script may have made a moment ago.

## What it cost

See the other entry.

## Tests

`a_power_cut_loses_nothing_even_where_a_name_is_kept_only_if_its_folder_was_synced`, in `crates/store/tests/failures.rs`, is that model. It failed on the old store, at step 30. It needs `strace`, which `make test` fetches, and it fails without that.
The review's own form survived all of its 257 cuts on the strict model. Twelve seeds of ours, on both models, survived 3786 cuts.

The model begins inside the store's folder, so no test covers the syncs above `--data`.

## Attempts to break it

The test used to skip itself on a machine without `strace`. Its tree is shallow, and never fills a journal, so it was also run by hand in two other forms. With tables of 1 KB it survived 4,215 cuts.
With a journal that was about to pass 64 MB, and a cut at every call around the start of the next, it survived 858.
