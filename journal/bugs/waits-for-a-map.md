# waits-for-a-map: a sound majority waits for etcd, because one node's map is old

**Open.** Nothing is lost, and the cell goes on once that node has etcd again.

## How it showed

It was staged in the simulator, as the cost of fixing [holder-by-an-old-map](holder-by-an-old-map.md). Failover, and reboots of a minority, are meant to need no etcd. They do need it if one node lost etcd before the others:

- That node comes to lead, and etcd is down. A node that reboots gets no vote. If a second one reboots or dies, the cell waits.
- The cell has a muster meanwhile, to which that node comes as a learner, or behind, or with a map that is older than its log, or after which it restarts. It helps to commit nothing. If another node dies, the cell waits.

## Cause

No commit may rest on a disk that etcd does not list as a holder, or its loss could go unnoticed. A wipe of etcd takes learners off that list, and `recover` all but its survivors.
So a node whose map is older than the roll in its log, or than the last `recover`, cannot tell who is listed. It takes the safe side.

## Why it stays

Believing the old map loses commits, in the ways that the other page lists. The other nodes have a later map, and could pass it on, or the log could carry the holders. Either changes an encoding and the rule for restarts. Neither has been tried.

## Tests

Both are in the simulator's `old_maps.rs`, and are expected to fail:

- `a_leader_that_lost_etcd_before_the_others_gives_a_rebooted_node_its_vote`
- `a_node_that_has_had_no_map_since_a_muster_helps_its_cell_to_outlive_a_death`
