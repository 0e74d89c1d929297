# Disks that had caught up without etcd were condemned when it returned

Found by an AI model that tested the system and had not written it.

## How it showed

While etcd was away, two nodes in turn found damage, started empty and caught up. After a restart and etcd's return both marked their disks, and the world waited for `accept-loss`. Nothing was lost. 298533c1 went on.

## Cause

The fix of [known-loss-served-when-etcd-is-late](known-loss-served-when-etcd-is-late.md) kept the count that a start had found until etcd was heard. Catching up did not end that.

## Fix

A folder that catches up before it has heard from etcd records that it has replaced all that came before it.

## What it cost

[What a folder has, and what its witnesses claim](../285-evidence-of-a-loss.md) has the design, its cost and what remains.

## Tests

The random lives of `store/tests/evidence.rs` failed before. `a_folder_that_has_caught_up_while_etcd_was_away_is_not_marked_when_it_returns` came with the fix, and has this case alone. The script that showed it passes, with a power cut and with clean restarts.

## Attempts to break it

An AI model that had not written the fix tried. It had all three nodes in turn boot on old copies and catch up while etcd was down, in four worlds, two with a kill in each start. After a power cut and etcd's return they served everything, and older copies were still refused. Three worlds that booted on old copies before etcd were refused too, and five that were given an earlier etcd went on. But an etcd from before 298533c1 had replaced the disks stopped an upgraded world, in two runs of two: old-etcd-condemns-upgraded-disks.
