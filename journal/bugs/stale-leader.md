# `status` said that a dead cell had a leader

## How it showed

Thirty seconds after three cells had lost every disk, `status` ended with `6 of 6 cells seen have a leader`. The metric `unzoned_cell_has_leader` is the same
field, so the alert for cells without a leader stayed silent too.

## Cause

A replica reported the leader that Raft remembered. Raft forgets one only when it stands for election, and a replica without a vote never does.

## Fix

A replica names a leader only if it has heard one within an election timeout. `recover` already went by that.

## What it cost

Nothing. A leader that stalls for longer than an election timeout is now shown as missing for that moment.

## Tests

`a_replica_without_a_vote_does_not_go_on_naming_a_leader_that_has_died`, in `testing/cluster/tests/cluster/readiness.rs`. On fc20509 it waits in vain for two minutes.

The first case was staged again on three real nodes, whose disks were emptied one right after another. Thirty seconds later fc20509 said `3 of 3 cells seen have a leader`, and 06d371e `0 of 3`.

## Attempts to break it

With one of four nodes killed under load, `status` named a live leader for every cell.

With three of four real nodes paused for 5 s, `status` saw no leader for any of the last one's 12 cells, and its metric was 0 for each.
