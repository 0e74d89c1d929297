# `damaged-copy-hides-sound-cuts`: one bad bit in a fold hid cuts that did not need it

Found by a model that had not written the code.

## How it showed

With one bad bit in a folded base, every later cut was refused. With one in the last manifest, the cut before was refused too, and no follower could start.

## Cause

Readers took the quickest layer of each moment, and never another. Two checks failed on manifests that they read only in passing.

## Fix

A reader that fails in a layer looks for a way to the moment without it (`backup/src/way.rs`). Pruning reads a fold before it deletes what that stands for. A follower tells the folder's world by the last manifest that is sound.

## What it cost

`diff` and `list` read a moment twice if the folder has folds, since they cannot change their way half way. Pruning reads each base once.

## Tests

`every_moment_is_the_same_whichever_file_of_a_fold_is_damaged`, in `backup/src/fold.rs`, and `a_damaged_last_manifest_and_a_strangers_file_stop_neither_a_follower_nor_a_reader_of_the_cut_before`, in `cluster/followed_folders.rs`. The seeded test of the folder flips bits in folds.
