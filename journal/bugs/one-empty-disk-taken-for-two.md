# one-empty-disk-taken-for-two: a cell refused for good, with every node up and one disk lost

## How it showed

A review of fc20509 found it in the simulator. n3 is paused, and its seat goes to n4, which has no data yet. n2's disk is emptied, and its process restarts in the middle of the muster.
The cell then said for good that "2 of its 4 replicas have empty disks", though n1 had everything.

## Cause

`count_emptied` guessed from the disks whether a node with an empty one had ever had data. n2 had missed the founding, so the guess took the newcomer for a second lost disk.

## Fix

The guess is gone. etcd records who has had data: see [two-empty-disks](two-empty-disks.md).

## What it cost

Nothing more than that fix did.

## Tests

`one_empty_disk_is_not_taken_for_two_if_its_process_restarts_in_the_muster` (simulator) is the case that first showed it. It failed before the fix.

## Attempts to break it

The review's own simulator test passes unchanged. Random runs found another way to the same refusal, which is fixed: [dismissed-replica-taken-for-a-lost-disk](dismissed-replica-taken-for-a-lost-disk.md).
