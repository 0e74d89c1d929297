# refused-again-after-recover: a reboot just after `recover` stopped the cell again

## How it showed

It was staged in the simulator, in an attempt to break the fix of [two-empty-disks](two-empty-disks.md). Two disks of three are lost, and `recover` lets the cell go on from the third. That node reboots before
the other two have any data. The cell said again that "2 of its 3 replicas have empty disks", until `recover` was repeated.

## Cause

The nodes that the operator had given up were still holders in etcd, and a holder with an empty disk counts as a lost one.

## Fix

When the planner sees a leader in a new era, that leader's voters become the only holders. Others that have data then say so again.

## What it cost

If the survivor reboots before etcd has heard of the new era, the cell still refuses.

At first the planner forgot all holders, for fear that an emptied disk might be among the voters. A survivor that was cut off from etcd then stayed unlisted, and [that could hide a loss](holder-by-an-old-map.md#attempts-to-break-it).
A leader now promotes nobody until etcd has heard of its era.

## Tests

`disks_that_an_operator_has_given_up_are_not_missed_again_when_the_survivor_reboots` (simulator) failed before the fix.

## Attempts to break it

**Joining two maps broke it,** as was found by reading. After etcd had [gone back](forked-map.md) to before the `recover`, the join put together the holders and the rolls of both maps, whatever their eras. So the disks that had been given up
were missed again, and their nodes waited for.

Now the seats and the holders are those of the higher era. The other map's nodes are left off the roll only if it is from before any `recover`. That is as safe as putting the later map back into an empty etcd: the roll is doubted,
so a muster hears every node that the best log names. If both maps have been through a `recover`, the higher era [need not be the later](same-era-twice.md). Then both rolls count, and the cell may need the command again.

`what_an_operator_has_given_up_does_not_come_back_with_a_map_of_an_earlier_era` failed before. It tests the join alone: the simulator does not join maps.
