# snapshot-again-and-again: a replica that took over 1.2 s to install a snapshot never caught up with a busy cell

## How it showed

Three nodes, with a checkpoint about every second. One came back empty, with syncs of 450 or 700 ms. After 120 s it had installed 8 to 10 snapshots for 3 cells, and was not ready. With its data kept it was ready in 21 s, so its disk was fast enough for the log.
It also copied the whole cell to `preserved/` twice, with a false alarm.

## Cause

1. A replica said `Staging` only until its last chunk was staged. It was silent while the install was synced.
2. After four election timeouts the leader gave the snapshot up, and offered its newest checkpoint. From then on it kept neither the log nor the mark of the first.
3. `raft` 0.7 sends no entries until its *latest* offer is acknowledged, even if the log follows on from an earlier one.

## Fix

- A replica says `Staging` at each tick until the install is on disk. So the offer stands, and with it the log and the mark.
- An acknowledgement that reaches the leader's log ends Raft's state `Snapshot`, whichever offer it answers (`Group::end_needless_snapshot`). That covers lost messages.
- A replica stops pulling a snapshot as soon as Raft would not take it.

With that, the same run installed three snapshots for three cells, and was still not ready after 120 s. Its log's files were so small that each write began another, and so took four syncs, or 2.8 s.
The replica stayed 3 to 5 s behind, and one counted as caught up only within 3 s. That limit is now three of its own writes, if those take longer. The run is then ready after 52 s, with three snapshots and no copy.

## What it cost

Forty small messages a second during an install. A disk that hangs in one holds the leader's log up to the same allowance as one that hangs on a chunk.

## Tests

`a_snapshot_that_takes_seconds_to_install_is_followed_by_the_log_and_not_by_another` in the simulator, and `a_replica_that_has_installed_an_earlier_offer_gets_the_log_from_there`. Both failed without the fix. So did `a_new_replica_gets_its_vote_though_each_write_to_its_log_takes_four_seconds`.
