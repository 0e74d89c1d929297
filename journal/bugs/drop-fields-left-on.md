# `drop-fields-left-on`: after a rollback, older nodes dropped a field during the next rollout

Admitted by the author of [the flag](../211-undoing-a-release.md).

## How it showed

A release was rolled back with `--drop-fields`, and later rolled out again. A newer node stored the field, and an older one dropped it at the object's next write.

## Cause

A value does not tell whether it was written before the rollback or since, and the flag dropped both.

## Fix

It need not tell. A fresh field can exist only once another build has joined the cluster. So a node drops nothing while a member of the map has another build, while it hears from one, or while it is out of touch with etcd (`node/src/rollout.rs`).
It then keeps the field or rejects the task, as it would without the flag. A member counts even if it has died and been replaced, since what it wrote is still there.
Values of lower revisions are dropped as before: the build vouches for those. An object that was cached during the wait is read again after it. A field that was dropped is gone, so nothing heals.

To end the permission for good at the first sight of another build was considered. But then all nodes would need a restart after one had tried a release and gone back.

## What it does not cover

A newer node that starts without reaching etcd is not in the map. An older one that does reach etcd, and gets the object through a third without hearing from the newer one, still drops the field. So it does once the newer one has been silent for 10 s.
To close that, each packet would have to say which builds its sender knows of. `known_bug_no_field_is_dropped_after_a_newer_node_has_served_without_etcd` is expected to fail.

## What it cost

In a rolling rollback, the rejections last until 10 s after the last node is done. They come back during any rollout and any outage of etcd, for objects that still have the field. A dead node of another build must be drained. Nothing more is stored.

## Tests

`no_field_is_dropped_until_the_last_node_of_another_build_has_gone_back` runs on three real nodes, and fails without the fix.

## Attempts to break it

An AI model that had not written the fix rolled three nodes back with the flag, let a newer node join, and wrote 30 objects through the older ones. None lost its field, unless the objects had been read before the newer node came. Then 29 did, in three runs of three, since an object stayed cached without its field (`cached-object-drops-in-a-rollout`). The values that were lost were from before the rollback.
