# copying-replica-is-called-stalled: a snapshot that began again counted as no headway

A model that had not written the code found it, in a build that was never released.

## How it showed

A node with an empty disk had 85% of its snapshots when their leader was restarted. It began again, at full speed. After 72 s its seats went to a spare, which began from nothing.

## Cause

[A snapshot that was begun again](../642-replicas-that-get-nowhere.md) gained nothing until it had passed the last. That was meant for one that fails over and over, but hit any that was more than 70 s old when its leader changed.

## Fix

A snapshot may begin again twice in each term, and is then measured from its new beginning (`control/src/headway.rs`). A new term alone is no headway, so elections do not hide a replica that stands still.

## What it cost

A snapshot that always fails is tried three times in a term before its replica counts as stalled.

## Tests

`a_snapshot_may_begin_again_after_a_hiccup_or_an_election_but_no_election_is_headway`, beside the code, failed before. On real nodes, the replica now keeps its seats.
