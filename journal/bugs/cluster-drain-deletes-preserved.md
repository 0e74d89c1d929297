# cluster-drain-deletes-preserved: `cluster drain` deleted preserved data

Found by an AI model that tested the system and had not written it.

## How it showed

A node that had preserved a replica was drained by `cluster drain`. The copy went with its folder, without a word.

## Cause

The command removed the folder whatever was in it.

## Fix

It leaves a folder whose `preserved/` has anything in it, or cannot be read, and says so.

## What it cost

That folder must be removed by hand.

## Tests

`cluster_drain_leaves_a_folder_that_has_preserved_data`, in `cluster/tests/cluster/mistakes.rs`, failed before.

## Attempts to break it

An AI model that had not written the fix tried. It drained a dead node, whose `preserved/` held only one empty folder that was made by hand. The drain ended, said that the node's folder stays, and left it. That was one run.
