# `two-followers-spoil-a-folder`: two followers that started together deleted each other's files

Found by a model that had not written the code.

## How it showed

Both went on for good. Layers that began in one millisecond had the same names, and 24 of 47 reported cuts were refused.

## Cause

A follower listed the folder before it wrote its claim, and never looked again. Names were only a time, and a try that failed deleted files by name.

## Fix

A follower creates its claim first, and then lists. It ends if it sees a higher one, and deletes the lower. Each name has its writer and its try ([600](../600-the-folder-of-a-follower.md)).

## What it cost

A start lists the folder three times, and each layer takes one more look at the claim.

## Tests

`every_reported_cut_outlasts_bad_storage_bad_clocks_and_a_second_follower`, in `sim/tests/seeds.rs`, starts followers in pairs, fails if any name is written twice, and wants just one to go on.
