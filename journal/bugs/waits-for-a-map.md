# waits-for-a-map: a sound majority waits for etcd, because one node's map is old (narrowed)

**[One case is open](#what-is-left).** Nothing is lost, and the cell goes on once a node has etcd again.

## How it showed

It was staged in the simulator, as the cost of fixing [holder-by-an-old-map](holder-by-an-old-map.md). Failover, and reboots of a minority, are meant to need no etcd. They did need it if one node lost etcd before the others:

- That node comes to lead, and etcd is down. A node that reboots gets no vote. If a second one reboots or dies, the cell waits.
- The cell has a muster meanwhile, to which that node comes as a learner, or behind, or with a map that is older than its log, or after which it restarts. It helps to commit nothing. If another node dies, the cell waits.

## Cause

No commit may rest on a disk that etcd does not list as a holder, or its loss could go unnoticed. A wipe of etcd takes learners off that list, and `recover` all but its survivors.
So a node whose map is older than the roll in its log, or than the last `recover`, cannot tell who is listed. It took the safe side, though its neighbour's map could tell.

## Fix

Such a node asks the other members (`cell/src/replication/listing.rs`): a leader about its learners, and a voter that a muster has made about itself. The question names a node, and the edition and era of the asker's membership.
A replica answers only if its own map is at least that late, is not doubted, and lists that node. The answer counts only for that edition and era, and only until the asker's own map is late enough.

**Why that is safe.** The asker does what it would do if that map were its own, and it might have been: maps reach nodes at any time and in any number. The test is the one that a leader makes of its own map, and is stricter than a mustered voter's.
An answer says only that such a map has existed, so it does not matter how late it comes. Nothing else is taken from the other map, and no answer is passed on.

## What it cost

While it waits, a replica sends each other member a small packet twelve times in an election timeout. The packet is a Raft message of an unused kind, addressed to no replica. It came with wire 9.

## What is left

If no replica that can be heard has a late enough map, the wait is as before. That takes two nodes of three which lost etcd before the third, and then the third's death. After a muster, the third must die before the next change of membership has committed, and either before it has answered or beside a restart.
A leader could not tell that from a run in which etcd has dropped the node, and that [loses commits](holder-by-an-old-map.md). To keep an answer across a restart would change what is stored, and was not tried.

## Tests

In the simulator's `old_maps.rs`. These fail if nobody asks:

- `a_leader_that_lost_etcd_before_the_others_gives_a_rebooted_node_its_vote`
- `a_node_that_has_had_no_map_since_a_muster_helps_its_cell_to_outlive_a_death`
- `nor_does_it_need_a_leader_to_learn_that_it_is_a_holder`

**Expected to fail:** `known_bug_two_nodes_that_have_had_no_map_since_a_muster_outlive_a_death_and_a_restart`.

The older tests there guard the answer. If an old map may answer, four fail, and if a map that does not list the node may, five. Each time a commit is lost in at least one. That a doubted map may not has only a unit test.
In the model a mustered voter could always go by any map that is late enough. Now a leader may too, while it leaves its roll as it is.

## Attempts to break it

A second AI model saw the three tests fail if nobody asks, and found no loss.

- **Random faults in the simulator,** 6,267 runs: cuts from etcd, lost appends and acknowledgements, reboots, wipes, and old maps put back. After each fault, a task was tried that needed a voter which etcd did not list.
  It committed in 17 runs, and in four of the six that were tried again it did so if nobody asks, too. Each time the cell stopped when the two disks were emptied. In the ten that were looked into, the other voter knew of that vote.
- **Real processes beside 8199f8d,** before the wire was raised: a rolling upgrade and back under load, with kills, a wipe, an empty disk and musters beside an old map. No answer was wrong.
  Old nodes were sent over 2,000 questions, and answered none. With the first node cut off from etcd and both others rebooted, the cells waited for that node to have etcd, as they do on 8199f8d alone.

## The argument, checked

It was checked by an AI model that had not written the argument. **It holds for today's grants, and is no proof that nothing could.** If a grant itself listed as holders those who came with data, they might not have to wait for a later map.
That changes the muster, and must outlast a wipe of etcd. It has been neither modelled nor tried.

The check found that the waiting replica gave no reason, so `status` advised nothing. It now says that it needs etcd.
`a_replica_that_waits_for_a_map_says_so_and_goes_on_once_it_has_etcd` failed before. It is in the simulator, since the death must come between a muster and its first change of membership.
