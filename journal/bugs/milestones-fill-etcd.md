# milestones-fill-etcd: a cluster in use would have filled an etcd that has its default settings

The cure for [memory-goes-back](memory-goes-back.md) caused this. No release had it.

## How it showed

It was worked out from a measurement. Each milestone took 180 bytes of a real etcd, and a node writes one every 1.5 s while it commits tasks. At that rate three nodes use up the default quota of 2 GiB
in about ten weeks, and thirty in one. A world that loses power while etcd is full stays down.

## Cause

By default etcd keeps every write. A cluster under steady load used to write nothing, so an etcd that was set up for it need not compact.

## Fix

This fix [destroyed other users' history](others-history-compacted.md), and has been deleted. The planner now only warns.

Every five minutes the planner looks at etcd's size. Above 256 MiB, it compacts up to the revision of its last look (`control/src/etcd/history.rs`).

## What it cost

Compaction is for all keys, so other users of an etcd of that size are left with five to ten minutes of history. If etcd refuses the call, or its quota is under 256 MiB, it must still compact by itself.

## Tests

`an_etcd_that_nobody_compacts_takes_twice_its_quota_in_writes` uses a real etcd, with smaller limits. By hand, a node's etcd was given 300 MB of history. Without the fix it stayed that size.
With it, the planner compacted that history after ten minutes. etcd reports the smaller size only after its next writes, which was seen in a separate trial.

## Attempts to break it

A real etcd was compacted up to its latest revision 158 times, as fast as a loop could ask. Meanwhile a fourth node joined, nodes were killed and restarted, and one was drained. All of it finished, and the payments between were right.
By reading, nothing reads an old revision, and a watch that compaction ends counts as news. A planner that never keeps its lease for five minutes never compacts.
