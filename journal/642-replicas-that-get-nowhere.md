# 642. One rule for replicas that get nowhere

## The problem

The planner replaced a replica for two reasons: its node was away, or its node was full and it had no vote yet. [A voter that could not catch up](bugs/full-voter-never-catches-up.md) was neither, so its cell stayed a replica short for good, beside an empty spare. The next reason would have needed a third rule.

## The rule

A node reports each replica that its leader does not count, and that has come no further for ten seconds (`control/src/headway.rs`). How far it has come is what it has applied, and then the most that any snapshot has pulled. So one that is begun again and again gains nothing, though [twice in a term is allowed](bugs/copying-replica-is-called-stalled.md).

If that lasts for `--replace-after-ms` while the cell has a leader, the planner gives the seat to another node (`planner/stalls.rs`). A replica that says that it lacks room is not waited for. The old one keeps its vote until the new one has caught up, as in a drain.
If the cell has no majority without it, or no node is free, or none has room, the map says so, and `status` prints it.

- **A node on which a replica has stalled** gets another within ten minutes only if a rebuild has nowhere else to go, or a drain needs it. Otherwise evening out would hand the replica straight back.
- **A node that has lacked room** is [doubted when it reports some](bugs/replica-goes-to-and-fro.md).
- **A node that stays full** holds up the growth of all of its cells, though its replicas keep up. After the same time it gives one up. The time then begins again, since the freed space shows late, and it would otherwise lose them all.

## The options

- A fixed time for catching up needs no measure of progress. But a large snapshot may rightly take an hour, and would be begun again on one node after another.
- The leader could judge its followers. But it does not know why one is stuck, and forgets at each election.

## What it costs

If the fault is the leader's, sound replicas are replaced in turn, one in 70 s. A voter that would have had room again soon is rebuilt elsewhere. A replica that gains all the time, and yet never catches up, is left alone.
