# refused-again-after-recover: a reboot just after `recover` stopped the cell again

## How it showed

It was staged in the simulator, in an attempt to break the fix of [two-empty-disks](two-empty-disks.md). Two disks of three are lost, and `recover` lets the cell go on from the third. That node reboots before
the other two have any data. The cell said again that "2 of its 3 replicas have empty disks", until `recover` was repeated.

## Cause

The nodes that the operator had given up were still holders in etcd, and a holder with an empty disk counts as a lost one.

## Fix

The planner forgets a cell's holders when it sees a leader in a new era. Those that have data then say so again.

## What it cost

For one round trip through etcd after a `recover` the cell has no holders, and only the disks can show that two have been lost. If the survivor reboots before etcd has heard of the new era, the cell still refuses.

## Tests

`disks_that_an_operator_has_given_up_are_not_missed_again_when_the_survivor_reboots` (simulator) failed before the fix.
