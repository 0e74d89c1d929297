# `one-empty-disk-counts-twice`: two empty disks of five were taken for a majority

**Fixed.** The simulator found it, in `reshaping-backups+moves+talk+watchers+large/21299824`. Nothing was lost.

## How it showed

A cell with five replicas waited for `recover`, with "2 of its 5 replicas have empty disks". It should bear two.

## Cause

While a vote is vacant, a rebooted node's new identity gets its vote before the old one is removed. The leader stopped between the two steps, so the voters were on nodes 4, 5, 6, 6 and 7. The muster asked whether the empty disks, of
nodes 4 and 6, could have committed by themselves, and counted three votes of five.

## Fix

That question now counts each node once (`Membership::is_quorum_of_disks`), and so does the same question about disks that have lost writes. The old identity had ended before the new one was made, so it has acknowledged no entry that
this membership commits. Those need three disks. If the old identity lives on in another machine, that has a disk of its own, which is not the empty one.

The model needed no change: its voters are sets of nodes, so it has always counted this way. For the same reason it could not find the bug.

A cell that waits for this reason goes on after the upgrade.

## What it cost

Nothing that we know of.

## Test

`two_empty_disks_of_five_are_not_taken_for_three_while_one_of_their_nodes_has_two_votes` failed without the fix. It also checks that the cell still waits with three empty disks. The seed is kept.

## Attempts to break it

An AI model that had not written the fix read the change, and found no commit that the new count could miss. It ran five real nodes with five replicas under load, through 15 rounds of three quick reboots and then a reboot of all with two disks emptied. The cells came back each time, and none of 7,080 confirmed tasks was lost; three nodes with one emptied disk did the same. With a majority emptied, both clusters waited for `recover`. It did not check that a node had two votes at the moment of a reboot.
