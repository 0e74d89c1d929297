# sound-cell-called-lost: one replica that heard no leader had the operator paged, and advised `recover`

## How it showed

From reading, and from [an earlier fix](stale-runbook.md). A replica that is cut off, or is off the roll while etcd is down, hears no leader and no hello. It said that the cell had lost its majority, and advised starting nodes that were running, or `recover`.
`status` and the console repeated that beside the cell's leader, and it raised the critical alert `UnzonedCellNeedsOperator`. No data was at risk, since `recover` refuses a cell that has a leader.

## Cause

Such a replica cannot tell its own trouble from the cell's. Those who hear all the replicas can, and did not.

## Fix

- If a leader speaks for itself, `status` and the console say that the replica does not hear it, and where to look (`Status::trouble_given`).
- The alert believes a replica that hears no leader only if no other hears one. The node is still not ready, which has its own alert.
- The replica's own words, in its log and at `/readyz`, say that the nodes may be running.

## What it cost

Nothing.

## Tests

`a_replica_that_hears_no_leader_is_believed_only_if_the_cell_has_none`, in `crates/node/src/observe/tests.rs`, failed without the fix. `deploy/checks/stories.yml` has a story for a lost cell, and one for a lone replica.
`a_cell_is_called_lost_only_if_it_has_no_leader` has what `status` prints for a cell that is led, one that is lost, and one that `recover` holds.

## Attempts to break it

The check from outside found that `status` still advised `recover`, in its last lines (`stage.py lone_replica`, seeds 42062 and 42066). They give each node's reason for not being ready, which quotes the replica. The console's row for the node did too.
Both now reword it as they do the cell's row (`NodeStatus::waiting_given`).

By reading, a lost cell still raises the alert, since no replica hears a leader, and so does a held one, whose leader hears itself. One real trouble was hidden: a replica that had stopped for a
[rival recovery](same-era-twice.md#attempts-to-break-it) while the others led on. Now they all stop.

The two tests of that rewording were then seen to fail, both without it and with it done for a cell that has no leader. The test of `status` also fails if every cell is taken to be led, or none.
