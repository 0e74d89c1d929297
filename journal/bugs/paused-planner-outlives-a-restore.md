# paused-planner-outlives-a-restore: nodes took a plan that was made before etcd was restored

The author of [the rule about etcd's terms](../140-a-map-is-believed-for-one-term.md) suspected it, by reading. The author of this fix staged it on a real etcd.

## How it showed

`snapshot restore` can bring etcd back with the same term and cluster id, the planner's lease, and an old map. A planner that was paused just before a write then makes that write, and every guard holds.
In the test the write grants a muster, and a node took that map. A muster on an old roll can lose commits. The loss itself was not staged.

## Cause

Only the planner looked for a restore, before it wrote. No guard of a write can close the gap after that look, since all that a guard compares may be in the snapshot.

## Fix

The readers look too, *after* they have read (`control/src/etcd/restores.rs`). If etcd's status shows a restore, a node takes no map that it read before the planner had noted that restore.
The planner's doubt comes before that note, and voids every grant. So a late write reaches nobody.

Nodes now wait for the planner to notice, so it looks in every round, and not only before a write.

## What it cost

Each node asks for etcd's status once for each new map, and reads one more key if etcd shows a restore. The planner asks in each round: once a second when idle. None of this was measured.

An etcd user who may not read the status has no such defence. [The manual](../../docs/operate/security.md) demands that right.

## Tests

On a real etcd, restored by its own tools. The test makes the late write: no planner's process is paused.

- `a_grant_that_reaches_an_etcd_which_was_restored_to_the_same_term_reaches_no_node` failed before the fix.
- `a_planner_with_nothing_to_write_notices_a_restore`

## Attempts to break it

An AI model that had not written the fix tried. It restored etcd from a snapshot 29 times under recorded load, also from snapshots of an etcd that had itself been restored, with up to all three nodes paused meanwhile. Each restore was followed at once by a kill, a reboot, an emptied disk or a reboot of all nodes. The world was ready again each time, and the checker found no violation in 24,227 commits. The pauses were not aimed at the planner's write.
