# `swapped-folder-accepts-the-loss`: a loss was accepted that nobody had accepted

**Fixed.** It was found by an AI model that reviewed the code and had not written it.

## How it showed

A lone node waited on an old folder, and its log said "put its data back". The operator swapped the folders under it. It served the old state, and committed a write on top, so that one of two acknowledged tasks had to go.

## Cause

`accept-loss` renames the loss's mark, and the node only looked whether the old name had gone. The same mistake was at the start: a folder whose mark had been deleted was served, unless a witness still knew of the loss.

## Fix

Consent is the file with the new name. If neither name is there, the node stops, and writes nothing more to that path. At a start, a folder whose history owes writes is marked again. The advice now says to stop the node first. See [the design](../590-judge-first-write-afterwards.md). It cost nothing.

## Tests

`a_folder_that_is_swapped_under_a_waiting_store_stops_it_and_accepts_nothing` and `to_delete_the_mark_of_a_loss_does_not_accept_it`, in `store/tests/refusals.rs`.
