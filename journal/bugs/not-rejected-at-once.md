# not-rejected-at-once: each cell waited anew for one that was lost long ago

**Fixed if the deaths leave some replica running without a leader, and a chain of lost cells leads from it to this one, or the map shows the nodes as away. [Open otherwise](#what-is-still-open).**

## How it showed

The guarantees say that 1.5 s after a cell has lost its majority, tasks that need it are rejected at once. In a review of fc20509, on five real nodes, tasks that
were sent 10 to 14 s after the loss waited 1.7 s each, and their sessions waited behind them. It fits the waits of 1.7 to 2.2 s in the independent check's seed 3030.

## Cause

A leader began to probe a cell only when something of its own had gone unanswered. So the 1.5 s counted from each leader's first need, and not from the loss.

## Fix

A leader now also probes a cell that is said to be lost, and counts the time that has already passed (`Peers::suspect`). It hears that in two ways.

- A replica that has had no leader for an election timeout tells every cell's leader, again at doubling intervals, and each new leader when it hears of it (`cell/src/replica/leaderless.rs`).
  The leader then also probes each cell that has half or more of its seats on that replica's fellows, since such a cell may have nobody left to tell.
- The map shows that half or more of the cell's nodes are away.

A suspect that misses its first probe makes suspects of the cells that have half or more of their seats on its nodes, and they inherit its time (`Peers::suspect_further`). So the search crosses a stretch of dead nodes, and ends at
the cells that answer within 0.1 s. Each hint reaches a cell only once.

A step takes 0.1 s, so far inside a long stretch the search came too late. If one of those neighbours misses its probe too, a leader now probes every other cell at once, in a world of up to 64 nodes.
Any cell that is failing over just then can meet the early rejections [below](#attempts-to-break-it). The figures there are from before this step.

All of these are hints. The cell must still miss four of the leader's own probes, so a replica that is merely cut from its fellows gets no task rejected.

## What it cost

A new message between nodes, `Leaderless`. While a cell is lost, every leader probes it ten times a second, and not only those that have needed it. Its neighbours get a probe at each such message.
Two leaders that a partial cut keeps apart may now find each other silent before either needs the other. A new leader takes 0.4 s to confirm what it is told.
The search gives each hint one more round of probes for each step, so the early rejections [below](#attempts-to-break-it) can meet the living neighbours of any lost cell. It changed no message.
Where a round trip takes over 0.1 s, every cell misses its first probe, and the search goes on through the sound ones.

## Tests

In `sim/tests/scenarios/outages.rs`, the first task to need a lost cell must be rejected within 50 ms: 1.5 s after the loss with etcd down, under a new leader, and
with no replica left. Both tests failed before the fix. So did the one with neither a replica nor etcd, until neighbours were probed. Another cuts one replica from its cell, and demands that every task commits.

`nor_does_it_wait_if_the_cells_that_shared_a_majority_with_that_one_have_no_replica_left_either` and `a_lost_cell_in_the_midst_of_nine_dead_nodes_is_known_after_a_second_and_a_half` fail without the search.
The like test with seventeen dead nodes failed while the search went only from cell to cell. Another has thirty-three.
`cells_that_are_slow_to_answer_do_not_keep_each_other_under_suspicion`, in `peers/mod.rs`, fails if a hint may reach a cell twice.

In a simulated ring of 20 nodes without etcd, a task for the middle of a dead stretch was sent 1.5 s after the deaths. With 5, 7 or 9 dead it waited 2 ms, and 1.7 s without the search. With 13 it waited up to 0.1 s.

The first case was run again on five real nodes: of 300 tasks, the slowest took 0.03 s.

## Wrong guesses

The first plan was for each leader to keep probing the next cell, in a ring. That covers every case, but an idle cluster would no longer be quiet between its cells, which `sim/tests/scale.rs` demands.

## What is still open

A cell can die without any survivor losing its leader. Three deaths are enough: when a world grows from three nodes to six, the new cells have all their seats on the new nodes, so either three can die unnoticed.
Until etcd has missed them, which takes about 5 s, or for as long as etcd is down too, each cell's first task for such a cell waits 1.7 s. The answer is still right.
`known_bug_the_first_task_to_need_a_lost_cell_is_rejected_at_once_though_its_nodes_shared_no_cell_with_the_living` shows that, and is expected to fail.

**That case cannot be cured while idle nodes send only their cells' heartbeats,** which [scale.md](../../docs/reference/scale.md) promises and `sim/tests/scale.rs` demands. Take an idle world whose nodes are two groups that share no cell, with etcd down, and two runs of it.

1. The first group dies. Later a task in the second needs one of its cells.
2. Nobody dies. The same task comes at the same time, but from just then the packets between the groups are a second late.

No packet passes between the groups before the task, in either run. So the second group sees the very same in both, until a second after the task has come. To reject at once in the first run is to reject in the second,
where no cell is lost. Asking all of the cell's replicas does not help, since the packets of each are late. So one of three must give: the quiet of an idle cluster, patience with a sound cell, or this one wait. We keep the wait, which each pair of cells meets once.

Two lesser gaps could be closed without idle traffic, and are not. Their tests are expected to fail too:

- The dead shared cells with the living, but each of those kept its majority, or had lost it earlier. Leaders would have to search whenever they miss a follower, and go on probing the edge of what is dead. Every crash of one node would pay for that.
  `known_bug_the_first_task_to_need_a_lost_cell_is_rejected_at_once_though_its_neighbours_keep_their_majority` passed when one such cell lost its majority, and `known_bug_the_first_task_to_need_a_lost_cell_is_rejected_at_once_though_its_neighbours_were_lost_earlier` when all seven nodes died at once.
- In a world of over 64 nodes the search still goes from cell to cell, since to probe all would have every node call every other. Far inside a long stretch of dead nodes it arrives after the 1.5 s.
  `known_bug_a_lost_cell_in_the_midst_of_many_dead_nodes_is_known_after_a_second_and_a_half_in_a_large_world` shows that the task waits.

A ring of probes would give up the quiet, and not be enough by itself: whoever misses its neighbour must then probe every cell, to find the rest of the dead, and tell every leader, who must each confirm it.
That barely fits in 1.5 s, and not at all if the prober has lost its own leader too. A planner that kept the groups joined would not be enough either, since earlier deaths can part them.

## Attempts to break it

Can a hint get the tasks of a sound cell rejected?

- In 160 simulated failovers, by a crash or a pause, no task was rejected. They had 3, 4 or 5 replicas and two cells a node. In 120 of them most nodes were cut from etcd, so that the map showed their cells as lost.
- With the votes held back, the first rejection came 1.2 s after the leader's death, and not 1.5 s. A replica allows for the longest that it may have taken to notice.
- If the map calls a cell lost just as its leader dies, or one of five replicas has long been cut off and says so just then, it came after 0.5 to 0.6 s. So a slow failover at that moment gets tasks rejected that would have waited before.

That is a cost of the fix, and was left: the error is explicit, and with more probes the rejections could not begin within 1.5 s of a real loss. The guarantee, which had been given an exception, reads as it did before.

Once neighbours were probed too, that was tried in 64 simulated runs, with 3 or 5 replicas. One replica was cut from its fellows, and in 48 runs a neighbouring cell's leader lost power 0.9 or 2.5 s later. No task that needed the neighbour was rejected.

The search was tried in 96 simulated runs, with 3 or 5 replicas. One cell was lost, and tasks kept needing a sound one beside it. In half of the runs that one's leader lost power too, 0.3 to 3 s later. None of 5,760 tasks was rejected.

A second AI model ran the same seeds with and without the search. There were 12 nodes and 24 cells, and tasks went to random cells.

| fault | tasks | rejected without | with |
|---|---|---|---|
| one crash, a rolling restart, one node paused or cut off for up to 1.3 s, or lagging nodes with or without a crash | 64,272 | 0 | 0 |
| a crash, with 2% or 5% of packets lost, or with disks that take 50 ms | 90,720 | 0 | 0 |
| a crash, with 10% or 20% lost | 60,480 | 107 | 117 |
| a crash, with disks that take 100 or 200 ms | 36,288 | 131 | 174 |
| one node cut from half of the others, with no relays | 8,448 | 69 | 72 |
| a split in halves for 1.2 s | 3,360 | 12 | 20 |
| two nodes of a cell down for 1.2 s | 3,360 | 166 | 199 |
| 12 cells, two nodes dead, and a neighbouring cell stopped for 0.7 s by the pause of a third. No task needs a dead cell | 8,640 | 16 | 81 |

So the search costs tasks only where a cell is already out of service, or out of reach, for about half a second. With 96 cells, or with five replicas, the single faults got nothing rejected either, but for the partial cut, where the counts were as close.

In idle worlds of 200 and 400 cells, a crash or a cut-off node cost no more packets than before, and two deaths up to 1.6 times as many. A split of the ring in halves cost 6 times as many. A crash with round trips of 120 to 300 ms cost 14 to 23 times as many:
at the peak 900 to 4,000 a second for each node, and no more with 200 nodes than with 100. `suspected` has at most one entry for each cell, and an old one holds up the search only until the next `Leaderless`.

The expected failure fails for the reason given. Its groups share no cell, and the task is rejected after 1.7 s, or after 5 ms if etcd is up. The argument above holds for such groups, and says nothing of the two lesser gaps.

The first case was run again with the search, on five real nodes: of 300 tasks, the slowest took 0.03 s.
