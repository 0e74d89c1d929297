# `history-skips-cuts-beside-a-base`: a base that had begun again hid the cuts that were made meanwhile

Found on real nodes by an AI model that had not written following backups. No release had it.

## How it showed

A rolling restart made a new base take a later moment, while the old chain went on. `history` then skipped seven cuts, with no word. `--at` the base's own time took an older cut.

## Cause

Layers were ordered by when they began, and two chains were written side by side.

## Fix

There is only one chain at a time, since a periodic base is now [folded](../471-folding-and-an-index.md) from the files. A base comes from the world only when no cut can be made.
A command that takes a folder over also names its layers after all that are there, whatever its clock says.

## Test

`an_erased_account_leaves_the_folder_by_folding_and_no_late_checkpoint_brings_its_name_back` demands that only one base is copied while several are needed. The restart itself is not repeated by a test.
