# handover-restarts-snapshot: a lead that went back to its place made a replica begin its snapshot again

## How it showed

The independent check, at 83b4b47, with seeds 45138 and 45139 (`heavy_writes --how lagging`), on a crowded machine. A node was ready after 47 and 44 s, where 40 are allowed. No answer was wrong.

## Cause

A snapshot is pulled from the leader. 22 s into the pull, the leader gave its lead back to the node that the map prefers, and the pull began again from that one.

## Fix

A leader does not hand over for balance while a snapshot is being pulled from it (`Steward::successor`). It still goes if its node is stopping, its disk lags, or it has lost its seat.

## What it cost

Leads go back later. While a replica keeps pulling snapshots, or hangs in the middle of one, its cell's lead stays where it is.

## Tests

`a_lead_does_not_go_back_to_its_place_while_a_snapshot_is_pulled_from_it` failed before the fix: three snapshots were begun, and two installed.

## Attempts to break it

**An offer counted as a pull.** A follower whose store hung took up no snapshot, was offered one again and again, and so kept the lead from its place for as long as it hung. Now only a follower that has
answered its last offer holds the lead. `a_lead_goes_back_to_its_place_though_a_snapshot_is_offered_that_nobody_pulls` failed before that.

In the simulator, with four seeds each, a leader that was stopped beside that follower handed over within 3 s. A leader was drained, or given another cell, a second after a follower had come back empty, and the cluster settled.

Only read: the planner waits for no lead to be in its place, and `cluster restart` waits for that only for a limited time. A follower whose disk hangs while it stages a chunk still holds the lead, which costs only balance.
