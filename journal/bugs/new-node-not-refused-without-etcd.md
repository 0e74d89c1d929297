# Without etcd, a new release converted its folder beside old nodes

Found by an AI model that tested the system and had not written it.

## How it showed

One node of a running cluster of 4caf4877 was started with the new program while etcd was down for a second. It converted its folder, could talk to nobody, and the old program refused the folder.

## Cause

Only the path through etcd compared builds. Without etcd a node started on its saved map.

## Fix

The saved map names the build that last ran on the node. If that shares no wire version with this one, the node does not start without etcd, and says so.

## What it cost

The first start after an upgrade needs etcd.

## What remains

An old node that runs without a lease, as when it is cut off from etcd, is not seen.

## Tests

`the_first_start_after_an_upgrade_leaves_the_store_alone_until_etcd_has_admitted_the_node` failed before with "the store was opened".

The script that showed it passes, with a small game of the same tasks in place of the new `bank`.

## Attempts to break it

An AI model that had not written the fix tried. It started a new node beside two of 298533c1, first with etcd up, and again with etcd paused for 20 s. It was refused both times, and the old program then ran on its folder. Upgrades under load with a wiped etcd, with an absent node, in the middle of a drain and just after `recover` lost none of 5,436 acknowledged tasks. But the new wait also stops the manual's steps for reading a preserved copy with an old map (old-copy-waits-for-etcd).
