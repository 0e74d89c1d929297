# `a-cell-is-not-back`: a newcomer was missed for data that never reached its disk

**Fixed.** The simulator found it on 914b4166, in `repeated-watches+packed+large/3305227805`, among 19,406 new seeds. Nothing was lost.

## How it showed

A cell with one replica was moving from n1 to n5, whose log disk hung. Both machines rebooted. The cell then waited for `recover`, with "1 of its 2 replicas have empty disks", though n1 had every commit and n5 had never had a vote.

## Cause

A replica tells etcd when it first has data, and from then on an empty disk counts as a loss. It went by Raft's count of what is synced. But n1's reboot brought a muster, which gave n5 a new identity, and Raft then starts over and takes
the whole log in memory for synced. So n5 was listed as a holder of a snapshot that was still waiting for the disk, and its power cut took that away.

We had guessed at [death-and-reboot](death-and-reboot.md). No node had died.

## Fix

If Raft starts over before anything is on disk, the replica has no data until that log has been synced (`Group::has_data`). No rule of the muster has changed. The model already lists only nodes that have data on their disks.

A cell that waits for this reason goes on after `recover`, with nothing lost. It cannot be told from one whose newcomer has really lost its disk.

## What it cost

Such a newcomer is listed one sync later.

## Test

`a_newcomer_is_not_missed_for_data_that_never_reached_its_disk` failed without the fix, with the same words. The seed is kept.

## Attempts to break it

An AI model that had not written the fix read the change and found no flaw. It did not stage the newcomer with a hanging disk on real nodes. It ran three and five real nodes under load, with syncs of 15 ms, through 15 rounds each of quick reboots that ended in a reboot of all with a minority of the disks emptied. The cells came back by themselves each time, and none of 14,340 confirmed tasks was lost.
