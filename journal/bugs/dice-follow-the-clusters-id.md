# `dice-follow-the-clusters-id`: whoever read the cluster's id could foresee every roll

**Fixed.** It was found by the author of a fix. That of [`batch-rolls-again`](batch-rolls-again.md) caused it, and no release had it.

## How it showed

By reading. A test then worked a roll out from the id, its session's name and its task, on a real node.

## Cause

The hash behind a task's seed was keyed with the cluster's id. That has 64 bits, and is no secret: the admin port, backups and error messages all show it.

## Fix

The map has a secret of 128 bits (`control/src/secret.rs`). A node that registers in a map without one gives it the one that it remembers, or draws one. So an upgraded world has a secret before any replica starts, a restored world
has a new one, and it outlasts an etcd that is wiped or goes back. The two routes that show the map leave it out, and so does its `Debug`.

Replicas follow the map's secret. They would otherwise disagree if a node that had never seen it were the first to reach a wiped etcd.

A recording is not affected. It holds no seeds, and its replay has other sessions, and so other dice, as before.

## What it cost

A task that is tried both before and after the secret arrives draws twice. A copy of a world's folders has that world's secret.

## Tests

`the_nodes_of_a_world_share_a_secret_for_their_dice_and_show_it_to_nobody` and `a_lone_node_keeps_its_secret_and_draws_one_if_its_map_has_none`, in `crates/node/tests/process/dice.rs`, failed before the fix.
`an_old_world_gains_a_secret_and_keeps_it_though_etcd_goes_back_to_before_that` runs on a real etcd.

## Attempts to break it

An AI model that had not written the fix tried. It searched for a world's secret, in five encodings, in the answers to 13 requests at each admin port, the output of ten commands, debug logs, a backup, a salvage and a recording. It was only in etcd's files and in each node's two copies of the map, in folders closed to other users. The survivor's secret was the same after a `recover` and after etcd was wiped.
