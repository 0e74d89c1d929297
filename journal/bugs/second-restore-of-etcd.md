# A second restore of etcd went unnoticed

An AI model that tested the system and had not written it suspected this, by reading. The author of the fix showed it on a real etcd. [One case is open](#what-remains).

## How it showed

etcd was restored, and the planner noticed. A snapshot from just after that was restored in turn, and reached the same term. A node believed its map. With an old disk too, an old roll can lose commits. That loss was not staged.

## Cause

A restore shows as a log that has fewer entries than etcd has revisions. Once one had been noted, only the revisions since the note were held against the whole log. Here there were hardly any.

## Fix

The note has the log's length, and the revisions since are held against the entries since. It costs nothing. A note of an earlier build counts as having the length 0, as before.

## What remains

Leases and refused writes take entries and no revisions. If they make the new log as long as the old one before a planner looks, the restore goes unnoticed. That takes a snapshot from early in the life of an etcd, whose term and cluster id the restored one reaches too.
Its keys, revision, term and log length are then those of an etcd that was never restored, and gave out a few leases. Every new planner could doubt the map, but then the planner's death and one reboot would stop a cell. That was not built.

## What was tried

etcd has one thing that no snapshot keeps: when its leases end. Each new leader gives every lease its full life again. So the planner took two leases with the same very long life, 2.1 s apart, since etcd tells what is left in whole seconds.
While they differ, etcd has had one leader. Otherwise the planner doubts the map and takes two more, and until then no node takes a map. That needs no clock. It is kept as [a patch that is not merged](second-restore-of-etcd.patch).

With it the expected failure passes, on etcd 3.4.23. But a new leader and a restore look the same, so it changes every cluster:

- After each election or start of etcd, no node takes a map for 2.1 s, and nothing is planned. That doubles [the time in which a second fault needs `recover`](../../docs/guarantees.md#after-an-election-in-etcd).
- A node takes no map at all while the planner is one that takes no such leases, as in a rolling upgrade, or is paused before it has them.
- One slow call hides the difference, and then a sound map is doubted. Each read of a new map takes three more calls, two of them to etcd's leader.
- Two tests of the control plane, whose worlds have no such leases, failed or never ended. Of 47 cluster tests on etcd, readiness and recovery, `a_node_with_a_damaged_map_keeps_a_cell_that_an_old_map_has_abandoned` failed, since its node had no map yet.

To believe maps while the leases are still being taken would avoid the first two. But a snapshot from those seconds then goes unnoticed, and that is this very case.

## Tests

`a_restore_to_just_after_the_last_one_was_noticed_is_noticed_too` failed before the fix.
**Expected to fail:** `known_bug_a_restore_is_noticed_though_leases_have_made_etcds_log_as_long_as_it_was`.

## Attempts to break it

An AI model that had not written the fix restored etcd four times in a row under three running nodes, the last three times from a snapshot of just after the previous restore was noticed. With one member and with three, each of the 8 restores was noticed once. Then came 21 kills and pauses of members and nodes in each cluster, and none was taken for a restore. All 1,402 tasks had the right answers. The case that remains open was not tried.
