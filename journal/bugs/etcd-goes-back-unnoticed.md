# etcd-goes-back-unnoticed: an etcd that is restored in silence, and one bad disk, can lose commits (open)

## How it showed

A review of fc20509 staged it on real processes. It is [wiped-etcd-old-roll](wiped-etcd-old-roll.md), but etcd is restored from a backup, and is not empty. n3 is off the roll in that backup, and n2 stopped then.
n3 returned, n1 and n3 committed, and n3 stopped. n1's disk is lost. n1 and n2 hold a muster without n3.

## Cause

The muster believes etcd's roll. Every map and every log that shows it to be old is on a node that is down, or on the disk that was lost.

## Fix

It is noticed, and nothing is lost, if any node with a newer map reaches etcd before the muster, or if any log that the muster hears has a later edition.

Otherwise no fix is possible. n1, n2 and etcd are then exactly as they are when n3 has been dead since it left the roll and n1 has lost its disk. There the cell promises to go on. To wait for n3 in both
would mean that a cell with one dead node needs an operator after every reboot, which is what the roll is there to prevent.

So whoever restores etcd must make it known, by deleting the cluster's keys before the nodes reach it. That makes it a wipe, which is always noticed.

## What it cost

Nothing.

## Tests

**Expected to fail:** `one_empty_disk_and_an_etcd_that_is_restored_in_silence_lose_no_commit` (simulator). `one_empty_disk_and_a_wiped_etcd_lose_no_commit` differs only in that etcd is empty, and passes.
