# `keep-deletes-young-cuts`: `--keep` deleted cuts that were seconds old

Found by a model that had not written the code.

## How it showed

A follower was restarted with a shorter `--keep`, and deleted 37 of the 37 cuts of the last 40 s. So did one whose disk had lacked room for a second base, once it was enlarged.

## Cause

A chain was judged by the age of its base, and its cuts went with that. This is right only while bases are a quarter of `--keep` apart.

## Fix

Pruning starts from the first moment that must stay, and keeps whatever makes that up, however old ([600](../600-the-folder-of-a-follower.md)).

## What it cost

If bases are far apart, the old one stays until its last cut is three quarters of `--keep` old, with any account that was erased meanwhile. Folding a base as of that moment would end this sooner, but needs room just when a disk is full, and was not built.

## Tests

`every_reported_cut_outlasts_bad_storage_bad_clocks_and_a_second_follower`, in `sim/tests/seeds.rs`, starts followers with a long and a short `keep` in turns.
