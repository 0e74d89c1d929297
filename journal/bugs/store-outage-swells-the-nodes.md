# `store-outage-swells-the-nodes`: while no cut could be stored, every node grew without bound

Found by a model that had not written the code.

## How it showed

Three nodes with `--memory 64MiB` held 1,200 objects, which players replaced under new names again and again. With the bucket down, all three grew to over 1 GiB.

## Cause

A node keeps the keys that were written since the last cut, deleted ones too. Only a later cut or the end of the command dropped them, and the command tries for ever.

## Fix

All such sets of a node share an eighth of `--memory`, or 32 MiB if that is more (`store/src/objects/written.rs`). Beyond that the largest are given up, as they already were when a replica was rebuilt. The command then takes a new base.
The bound is checked after each checkpoint has been noted, so the keys of one checkpoint can come on top for a moment.

## What it cost

A long outage now ends the chain. A world that writes more keys during one base than the nodes have room for gets one base after another and no cuts, and the command says each time that a new base is needed. More `--memory` or `--mib-per-s` cures that.

## Test

`the_largest_set_is_given_up_when_all_together_outgrow_their_room` failed with the bound taken out.
