# A second restore of etcd went unnoticed

An AI model that tested the system and had not written it suspected this, by reading. It was then shown on a real etcd, and fixed in two steps.

## How it showed

etcd was restored, and the planner noticed. A snapshot from just after that was restored in turn, and reached the same term. A node believed its map. With an old disk too, an old roll can lose commits. That loss was not staged.

## Cause

A restore showed only as a log that has fewer entries than etcd has revisions. Once one had been noted, only the revisions since the note were held against the whole log. Here there were hardly any.

The first fix put the log's length in the note. But leases and refused writes take entries and no revisions. With 200 leases before a planner looked, the restored etcd had the keys, revision, term and log length of one that was never restored.

## Fix

The map names two leases whose ages differ, and no snapshot keeps that difference. A node takes a map with plans in it only while they differ. [The design](../304-a-stopwatch-in-etcd.md) has the rules, and their price.

## What was tried

[The first form](second-restore-of-etcd.patch) kept the pair beside the map, and no node took any map until the second lease. That put 2.1 s before the doubt, and not beside it. It also had the holes that the design lists.

## What is left

An etcd that is told to checkpoint its leases may keep their ages in a snapshot. That is off by default, and was not tried. With it, only the length of the log may be left, and so this bug.

## Tests

`a_restore_to_just_after_the_last_one_was_noticed_is_noticed_too` failed before the first fix.
`a_restore_is_noticed_though_leases_have_made_etcds_log_as_long_as_it_was` was an expected failure. It and four tests of `control/src/etcd/tests/stopwatch.rs` fail if the leases' ages are not heeded.

## Attempts to break the first fix

An AI model that had not written the fix restored etcd four times in a row under three running nodes, the last three times from a snapshot of just after the previous restore was noticed. With one member and with three, each of the 8 restores was noticed once. Then came 21 kills and pauses of members and nodes in each cluster, and none was taken for a restore. All 1,402 tasks had the right answers.
