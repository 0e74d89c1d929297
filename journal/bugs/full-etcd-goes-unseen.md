# full-etcd-goes-unseen: a full etcd raised no alert, and the next power cut left the world down

## How it showed

A review of fc20509 filled an etcd with a small quota. Every node still had `etcd_reachable 1`. After a power cut no cell had a leader, since a muster needs a write.

## Cause

A quiet node only reads and renews its lease, and a full etcd allows both. Nothing told an operator to have etcd compact its history, outside Kubernetes.

## Fix

Every five seconds a node asks for etcd's status. An alarm ends its lease like any other failure, and a full etcd grants no new one. So `UnzonedEtcdUnreachable` fires, and the log has the reason.
`deploy/` keeps ten minutes of history, with a quota of 4 GiB, and gives the same flags for systemd. Large maps are [smaller](map-too-large.md) too.

A world that loses power while etcd is full still waits until that is mended, as when etcd is down.

## What it cost

One more small call to etcd from each node in five seconds. Where etcd refuses that call, the node ignores it, and learns of an alarm at its next write.

## Tests

`a_full_etcd_counts_as_unreachable_until_its_alarm_is_cleared` raises the alarm in a real etcd. With fc20509's binary it fails.

The first case was run again, with a quota of 16 MB. Fifteen seconds after etcd was full, all three nodes had `etcd_reachable 0`, and a payment still committed. After a power cut the world waited.
It went on within a second of etcd's being mended, with that payment.

## Attempts to break it

The cure for `memory-goes-back` had since made nodes write under steady load, so that an etcd with its default settings would [fill by itself](milestones-fill-etcd.md). That is fixed.
