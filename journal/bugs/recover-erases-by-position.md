# recover-erases-by-position: after `recover`, a replica was erased for its log's length, or for another node's id

## How it showed

Both were suspected from reading [unasked-node-erased](unasked-node-erased.md), and then staged in the simulator. In each, a replica with the last copy of a commit was erased, though no operator had named its node.

- A majority of old disks elects a leader and commits. `recover` is run later. The true disk of one node then returns.
- An old map gives out an id again, and the operator names its second owner in `--lost`. The first returns, and hears of the new era before it reaches etcd.

## Cause

A log counted as part of the survivors' if it ended no later, by term and index. That holds only within one history. And an origin gives up ids, which only etcd ties to names.

## Fix

In `replication/survivors.rs`:

- A replica that was not named gets the cell's mark for the end of its log, and erases itself only if that is its own last mark.
- One that was named obeys only while its node is registered in etcd. By reading, etcd stops an id's first owner, or gives it another id. The simulator has no names, and does not show that.

## What it cost

- While its node cannot reach etcd, a replica that was given up stops but is not erased. Until it is, a restart makes it forget that it has stopped, until it meets the new era again.
- An old disk that was not named needs an operator if its log ends in entries that never committed, or the cell has dropped the mark of its last.

## Tests

`so_it_does_though_old_disks_had_elected_a_leader_before_recover_ran` and `so_it_does_though_its_id_has_been_given_out_again_and_named_as_lost` failed first.

`a_lost_majority_is_erased_by_a_survivor_that_has_rebooted_and_waits_for_etcd` demanded the erasure while etcd is down. It now demands that all six replicas have stopped then, and are erased within 2 s of etcd's return.
A second AI model added that none leads after a restart in between, and that no old log is left.

## Attempts to break it

By an AI model that did not write the fix. A replica that was [kept in doubt](erased-without-proof.md#attempts-to-break-it) before the recovery is such an old disk, though its node is healthy.
