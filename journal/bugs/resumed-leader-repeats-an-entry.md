# resumed-leader-repeats-an-entry: a leader that went back with its memory answered a stale read

## How it showed

It was suspected while [resumed-leader-doubts-a-receipt](resumed-leader-doubts-a-receipt.md) was traced, and then staged in the simulator. A leader's machine is copied. It answers a read for another cell, and commits a write.
It is resumed from the copy before its next heartbeat, and is asked for the same object. It answered without the write, though every node ran and both followers had it.

The first stagings showed nothing. A player's own read is logged with its session, and a loan names its borrower, so those entries differed from the forgotten ones.

## Cause

A read from another cell is confirmed by an empty entry. So the resumed leader wrote, byte for byte, the first entry that it had forgotten. Its log had not [forked](resumed-leader-forks-its-log.md): it was only shorter.
The followers acknowledged that entry, as Raft has them do, and said nothing of those after it.

## Fix

A follower that acknowledges less than it has also names its last entry. A leader that lacks an entry of its own term has gone back, and gives way as it does on a fork (`replication/marks.rs`).

The first draft named the last entry in refusals too. The leader then dropped those of a follower on another branch, which so never learnt that it held the last copy of its own. An older scenario caught that.

## What it cost

About 13 bytes in such an acknowledgement. No encoding changed. A follower that has the repeated entry and none after it still cannot tell: to the resumed leader it has seen nothing new, which is [memory-goes-back](memory-goes-back.md).

## Tests

`a_resumed_leader_answers_no_read_with_an_entry_that_its_followers_already_have`, in the simulator, failed before the fix. `planted.rs` demands that it fails with `trust-term-and-index`.
The model `witnesses` has no reads, and no two of its entries are alike, so it could not find this.

## Attempts to break it

An AI model that did not write the fix ran the scenario 48 times more, with 3, 4 and 5 replicas, one to three forgotten reads, and in half of the runs a follower that had just restarted. No read was stale.
No honest leader gave way in the runs listed for [the fork](resumed-leader-forks-its-log.md#attempts-to-break-it): they fail if a fork is reported. With two replicas the staging itself stops the reader's cell, so that was not tried.
