# copy-talks-to-its-original: a copied cluster made its original's players fail

Found by an AI model that tested the system and had not written it.

## How it showed

A stopped cluster's folder was copied, and both were started. One node of the copy was 7 s late. Half a minute after the copy had stopped, 21 to 57 of the original's 100 players still got `unavailable`.

## Cause

A copy keeps the cluster's id, and its maps keep a node's old address until that node registers. So its nodes called the original's, which let them in. By reading, the original then learnt the copy's terms.

## Fix

A hello now says where its sender is. A node refuses one that is not at the address which its map has, also as a relay. That needs no setting, so it covers copies that are made from disk snapshots.

A node without etcd may have an old map. It refuses such a caller only if that names another etcd, so a node that has really moved still gets in.

## What it cost

A node that moves may be refused for the moment until the others have the new map. Still let in are a node that has joined only the copy, and one that calls an original without etcd and has the same `--etcd` and `--cluster-name`.

## Tests

`a_node_of_a_copy_is_refused_by_the_original`, in `cluster/tests/cluster/mistakes.rs`, failed before.

## Attempts to break it

An AI model that had not written the fix tried. It started a copy of a cluster of four beside its original, and then added a node to the copy and drained another. The original's map kept its four nodes. One account then committed 20 tasks in the original and 7 in the copy, and each world counted only its own. In two more runs a node of the copy was 10 s late, once while the original had no etcd: the original refused the copy, and all 72 tasks gave the right count.
