# await-restore-joins-a-live-world: nodes that waited for a restore took a live world's cells

Found by an AI model that tested the system and had not written it.

## How it showed

Three nodes were started with `--await-restore`, and without `--cluster-name`. They joined the live world, and got all replicas of three new cells. `restore` advised empty folders, and those cells were lost.

## Cause

The flag counted only when a world was founded.

## Fix

A new node with the flag is refused by a world that was not restored, before it writes anything to etcd. `restore` says to drain nodes that have joined.

## What is left

A world that was itself restored still admits such nodes, since the manual lets the flag stay. There only the advice has changed.
[`await-restore-joins-a-live-world.py`](../../testing/open-bugs/cases/await-restore-joins-a-live-world.py) shows that, and is expected to fail. A cure to try is a flag that names its restore, and a map that keeps that name.

## Tests

`a_new_node_that_awaits_a_restore_does_not_join_a_live_world`, in `cluster/tests/cluster/mistakes.rs`, failed before.

## Attempts to break it

An AI model that had not written the fix tried. It started a new node with the flag while a live world's etcd was being wiped, and three more under the live nodes' own names. All four were refused, and the world went on. A member with the flag restarted on its own folder. One with the flag, an empty folder and the name of a stopped member was let in, as the code intends.
