# ready-without-its-snapshot: a node passed for ready while its replicas needed snapshots

## How it showed

While we repeated the case of [useless-snapshot](useless-snapshot.md). The check passed at once, since the slow node said that it was ready. That node then began six snapshots, and had installed none when the run ended.
An operator who trusted it could have restarted a second node, and stopped those cells until one of the two was back.

## Cause

A leader [counts a replica that lags](ready-too-early.md), unless Raft is waiting for it to take a snapshot. But a replica takes none while it writes a checkpoint, so the leader offers one anew every 1.2 s.
In between Raft has none on record, and a heartbeat said that the replica was counted. That word lasts 1.5 s.

## Fix

A replica is counted only while the leader has the next entry that it must send it (`cell/src/replication/steward.rs`).

## What it cost

Such a node is now not ready until it has caught up. So `heavy_writes --how lagging` now always waits for that, and is harder to pass than it was.

## Tests

`a_replica_that_is_slower_than_the_log_is_not_counted_and_catches_up_once_it_is_not`, in `sim/tests/scenarios/catching_up.rs`, failed without the fix.

## Attempts to break it

An honest follower did not flap. In the simulator it had a disk latency of 5, 40 or 100 ms, 2% of packets were lost, and its leader was killed every 10 s. In 12 runs of 40 s under load it was counted throughout.
By reading, a new leader may count a replica until that has refused its first entries. That cannot make it ready again, since only the word that it has caught up does. The test fails with the fix taken out.
