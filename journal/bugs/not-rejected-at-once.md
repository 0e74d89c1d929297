# not-rejected-at-once: each cell waited anew for one that was lost long ago

**Fixed while any replica runs of the lost cell, or of one that shares a majority of its nodes, or the map shows its nodes as away. Open otherwise:** see the end.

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

Both are hints. The cell must still miss four of the leader's own probes, so a replica that is merely cut from its fellows gets no task rejected.

## What it cost

A new message between nodes, `Leaderless`. While a cell is lost, every leader probes it ten times a second, and not only those that have needed it. Its neighbours get a probe at each such message.
Two leaders that a partial cut keeps apart may now find each other silent before either needs the other. A new leader takes 0.4 s to confirm what it is told.

## Tests

In `sim/tests/scenarios/outages.rs`, the first task to need a lost cell must be rejected within 50 ms: 1.5 s after the loss with etcd down, under a new leader, and
with no replica left. Both tests failed before the fix. So did the one with neither a replica nor etcd, until neighbours were probed. Another cuts one replica from its cell, and demands that every task commits.

The first case was run again on five real nodes: of 300 tasks, the slowest took 0.03 s.

## Wrong guesses

The first plan was for each leader to keep probing the next cell, in a ring. That covers every case, but an idle cluster would no longer be quiet between its cells, which `sim/tests/scale.rs` demands.

## What is still open

If every replica is down of a cell, and of all that share a majority of its nodes, nobody is left to tell. With three replicas in a row of nodes, that takes five neighbours dead at once. Until etcd has missed their nodes, which takes about 5 s, or for as long as etcd is down too, each cell's first task for it still waits 1.7 s.
`nor_does_it_wait_if_the_cells_that_shared_a_majority_with_that_one_have_no_replica_left_either` shows that, and is expected to fail.

Wider hints would only move this edge. A group of nodes that shares no cell with the others can die without any of them missing a message, so a full cure needs traffic between idle cells, which `sim/tests/scale.rs` forbids.

Two more were thought through, and not built. A ring of probes would not be enough by itself: whoever misses its neighbour must then probe every cell, to find the rest of the dead, and tell every leader, who must each confirm it.
That barely fits in 1.5 s, and not at all if the prober has lost its own leader too. And a leader could ask all of a cell's replicas at its first need, and reject if none answers. That would shorten the wait, but not end it.

## Attempts to break it

Can a hint get the tasks of a sound cell rejected?

- In 160 simulated failovers, by a crash or a pause, no task was rejected. They had 3, 4 or 5 replicas and two cells a node. In 120 of them most nodes were cut from etcd, so that the map showed their cells as lost.
- With the votes held back, the first rejection came 1.2 s after the leader's death, and not 1.5 s. A replica allows for the longest that it may have taken to notice.
- If the map calls a cell lost just as its leader dies, or one of five replicas has long been cut off and says so just then, it came after 0.5 to 0.6 s. So a slow failover at that moment gets tasks rejected that would have waited before.

That is a cost of the fix, and was left: the error is explicit, and with more probes the rejections could not begin within 1.5 s of a real loss. The guarantee, which had been given an exception, reads as it did before.

Once neighbours were probed too, that was tried in 64 simulated runs, with 3 or 5 replicas. One replica was cut from its fellows, and in 48 runs a neighbouring cell's leader lost power 0.9 or 2.5 s later. No task that needed the neighbour was rejected.
