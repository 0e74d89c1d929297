# others-history-compacted: the planner compacted away the history of etcd's other users

## How it showed

A review gave an etcd 280 MB of other keys, and `--auto-compaction-retention 72h`. Five minutes after a node had joined, those keys' history was gone. The node's warning advised setting that very flag.

## Cause

It was the fix of [milestones-fill-etcd](milestones-fill-etcd.md). etcd compacts all keys or none, and the planner went by its size alone.

## Fix

No node compacts etcd. Its operator says how much history it keeps, with etcd's own flag, which `cluster up` and `deploy/` set. `dev` has no etcd.
The planner warns every five minutes if etcd is over 256 MiB and has never been compacted (`control/src/etcd/history.rs`).

Two other ways were weighed, and not built.

- **A flag of ours** would say what etcd's flag already says.
- **To compact only if every key is ours** would spare a careless operator. But another user's keys may all be deleted at that moment, and their history still be wanted. To find that out, the planner would have to replay a watch of all other keys, and etcd does not say when that has ended.

## What it cost

An etcd with its default settings fills up again: in ten weeks with three nodes, and in one with thirty. The warning comes after an eighth of that time. A full etcd loses nothing, and counts as unreachable.

## Tests

`the_history_of_a_large_etcd_is_left_alone_and_only_one_that_nobody_compacts_is_warned_of`, on a real etcd, fails with the compaction put back. It replaces `an_etcd_that_nobody_compacts_takes_twice_its_quota_in_writes`.
