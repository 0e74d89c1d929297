# `cut-waits-for-a-node-that-has-left`: a following backup stored no cut for 30 s after a drain

It was [seen once](../480-testing-cuts-indexes-and-live-queries.md#a-pause-that-was-seen-once), for 22 s, until its test ended. Nothing was lost, but the last cut grew that much older.

## Cause

The nodes that hold a cell's moment get turns of 3 s, until one answers or their lease of 30 s has passed. The tool did not look at the map meanwhile, so it waited for a node that had left, and for a cell that had been retired.

## Fix

After a turn that comes to nothing, the tool reads the map again. A holder that no longer has a replica of the cell gets no other turn. One that still has is waited for as before, since it may only be paused.

## Tests

`a_silent_holder_that_has_left_or_whose_cell_has_been_retired_gets_only_one_turn` counted ten turns without the fix. It has a stand-in for the cluster. The pause on real nodes was not seen again, so that this was its cause is known only by reading.
