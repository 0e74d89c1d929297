# `bucket-outage-spoils-a-base`: an outage left a folded base with a manifest and no parts

Found by a model that had not written the code.

## How it showed

The bucket took a folded base's manifest, and its answer was lost. The next try had the same name, failed, and deleted the first one's parts. The cuts up to the next base were refused.

## Cause

Two tries shared their names, and a clean-up took for granted that no manifest named the parts.

## Fix

Each try has names of its own. Once a manifest has been sent, only pruning deletes its parts, and only if no manifest has appeared after a minute. Readers also go round a broken fold ([600](../600-the-folder-of-a-follower.md)).

## What it cost

The parts of such a try take room until a later round of pruning.

## Tests

`every_reported_cut_outlasts_bad_storage_bad_clocks_and_a_second_follower`, in `sim/tests/seeds.rs`, loses answers, and does some requests after they have been given up.
