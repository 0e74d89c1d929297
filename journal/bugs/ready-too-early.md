# `/readyz` said 200 before a node could be relied on

## How it showed

The documents tell an operator to replace disks one at a time, and to wait for `/readyz` in between. A review of fc20509 did so while a world grew, and three
cells lost every replica. There were four ways to be ready too early.

- The node had an empty disk, and its cell was still `filling`. Such a cell holds objects from its first slot on.
- The node had an empty disk, and its seats had been given away while its old votes were still counted. The next disk left the cell waiting for an operator.
- The node had been paused or cut off through a muster. It still took itself for a voter, and `status` called every cell `ok`.
- The node had been given a new replica, which was still pulling its snapshot.

## Cause

Readiness went by what each replica believed of itself, and had three exceptions: cells that were not open yet, cells that the node did not have when it
started, and cells in which an empty replica knew of no vote. A replica that has been away believes what was true when it left. An empty one believes nothing.

## Fix

The exceptions are gone. A node is ready while every cell that the map says needs it counts its replica (`node/src/readiness.rs`).

The leader decides that, and says so in a field of each heartbeat that Raft leaves unused (`cell/src/replication/standing.rs`). Its word lapses after five
election timeouts. After a lapse, words must keep coming for one timeout before they count again, since the first to arrive after a pause are old ones that
waited in a socket. The admin port checks the lapse against its own clock, so a replica whose thread is stuck does not stay ready. `status` goes by the same.

A first idea kept the three exceptions and narrowed each. It left the paused node ready, and so was dropped.

## What it cost

- A node is ready one election timeout later after each start, which is 0.3 s.
- A node is not ready while it takes on a replica, or while one of its cells has no leader. It serves players all the while, so a load balancer must no longer
  go by `/readyz`. The `players` service in `deploy/kubernetes` now includes pods that are not ready. A player may so be sent to a node that is starting or
  stopping, and must connect again, as both clients do.
- `cluster add` returns when the new nodes have joined, since they may not be ready for a long while. `cluster restart` waits up to 5 s for the other nodes.
- Heartbeats carry one more number.

## Tests

In `testing/cluster/tests/cluster/readiness.rs`, each of which fails on fc20509:

- `a_node_with_a_new_disk_is_not_ready_while_its_old_votes_are_being_replaced`
- `a_node_that_was_paused_through_a_muster_is_not_ready_before_it_has_caught_up`
- `a_node_that_is_given_a_replica_is_not_ready_before_that_votes`

A small world's cells fill too quickly to be caught at it reliably, so that case is the unit test `a_node_waits_for_its_replica_at_every_stage_of_the_cells_life`.
The review's two runs, with 36,000 lists, were repeated by hand and passed.

## Attempts to break it

- Five nodes grew, began a drain and called it off, under checked payments. Twenty-four times, as soon as all were ready, a random one was killed and emptied. Every wallet was right, and all were ready again within 2.6 s.
- With etcd down, two nodes lost power in turn, and became ready again. So did the nodes that returned after a `recover` without etcd. An idle node was ready at each of 200 looks.
- A node that was struck off the rolls, and returns while etcd is down, is rightly not ready until etcd is back. Its `/readyz` then blames a lost majority, though the cell has a leader.

A leader's heartbeats have since come to count learners too, for the vigil. A replica still passes that word on only if its own membership gives it a vote. In the 1,300 runs described in [death-and-reboot](death-and-reboot.md#attempts-to-break-it),
every replica was looked at every 10 ms, and none was ready without a vote. By reading, a new voter is now ready as soon as it has applied its promotion, and not an election timeout later. If it takes the place of a struck voter, the joint change may then have one step to go.
