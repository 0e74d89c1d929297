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

## A newer node without etcd

A newer node that started without reaching etcd was not in the map. An older one still dropped the field, if it got the object through a third, or once the newer one had been silent for 10 s.

Now the map cannot be wrong in that way. A node registers that it drops fields, and notes that in `map.json` first. With that note it starts no other build until it has registered again. And nobody drops until every member has registered so.

| option | why not |
|---|---|
| Remember for good that another build was heard | Each node would have to store that, and pass it on with each packet |
| Drop only while all members hold leases | Every node that is down would bring the rejections back, and a lease outlives its process |
| Every new build waits for etcd | No game could be patched during an outage of etcd |
| The node goes by its own entry in its saved map | The first form. It may have registered, and then started on its old map while there was no planner |

By reading, an older node still learns of the new build only with its next map. Until then, for a moment or until it notices that it has lost etcd, only a frame from the newer node stops it. It was later staged, and fixed, as [late-map-drops-a-fresh-field](late-map-drops-a-fresh-field.md).

## What it cost

In a rolling rollback, the rejections last until 10 s after the last node is done. They come back during any rollout and any outage of etcd, for objects that still have the field. A dead node of another build must be drained. Fields are dropped only once all nodes have the flag.
A node that has dropped fields, by the flag or by `drop_field`, cannot change its build while it is out of touch with etcd. Its profile and `map.json` have one more field each.

## Tests

`no_field_is_dropped_until_the_last_node_of_another_build_has_gone_back` runs on three real nodes, and fails without the fix.

The expected failure for a node without etcd meant to wait for that node to serve, which it now must not. Its client could also log in at another node. It became `a_newer_node_does_not_serve_without_etcd_while_the_others_drop_fields`, and
`no_field_is_dropped_after_a_newer_node_has_served_without_etcd`, whose third node never had the flag. `a_node_that_has_registered_as_dropping_fields_awaits_etcd_before_another_build_and_only_once` has the start without a planner.
The test of a rollback with the flag now waits until every node's map has all three flags.

## Attempts to break it

An AI model that had not written the fix rolled three nodes back with the flag, let a newer node join, and wrote 30 objects through the older ones. None lost its field, unless the objects had been read before the newer node came. Then 29 did, in three runs of three, since an object stayed cached without its field (`cached-object-drops-in-a-rollout`). The values that were lost were from before the rollback.

An AI model that had not written the fix rolled three nodes back with the flag, stopped etcd, and started one of them with the newer build. It waited and said why, also after a run of the older build without the flag in between, and the older build still served without etcd. Once it had registered, the newer build served without etcd too. No field was lost in three writes by the older build, made while a member lacked the flag or had the newer build, and the field was dropped once all had the flag again. A lone node of `dev` dropped the field, and then started another build. This was one run of each, and the moment before the older nodes get their next map was not staged.
