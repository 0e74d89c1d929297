# refused-again-after-recover: a reboot just after `recover` stopped the cell again (narrowed)

**[One case is open](#what-is-left).** Nothing is lost in it.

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
A leader now promotes nobody until etcd has heard of its era. A muster still may, so that fear was right.

## What is left

The survivor is cut off from etcd during `recover`. One of the nodes that were given up gets its data, and the other is still blank. The survivor reboots, and the muster keeps a vacant vote for the blank node.
etcd first hears of the era from that group's leader, and so lists all three as holders. If one disk is emptied before the blank node has data, the cell says that two are, and waits for `recover`, though a disk with every commit is left.

This came with 4939d211, which made the voters holders. The same run goes on without it. That change stays, since a refusal is better than the silent loss that it ended.
A cure would leave out the votes that no replica has ever held. A leader's report does not say which those are, so it changes an encoding, and has not been tried. A node's own word that it is blank will not do: an emptied disk says the same.

The cures of [empty-disks-while-regrowing](empty-disks-while-regrowing.md#what-it-cost) add two more cases, for the same reason.

## Tests

`disks_that_an_operator_has_given_up_are_not_missed_again_when_the_survivor_reboots` (simulator) failed before the fix.

**Expected to fail:** `a_disk_that_was_given_up_is_not_missed_again_though_a_muster_has_kept_a_vote_for_it`, in `old_maps.rs`.

## Attempts to break it

**Joining two maps broke it,** as was found by reading. After etcd had [gone back](forked-map.md) to before the `recover`, the join put together the holders and the rolls of both maps, whatever their eras. So the disks that had been given up
were missed again, and their nodes waited for.

Now the seats and the holders are those of the higher era. The other map's nodes are left off the roll only if it is from before any `recover`. That is as safe as putting the later map back into an empty etcd: the roll is doubted,
so a muster hears every node that the best log names. If both maps have been through a `recover`, the higher era [need not be the later](same-era-twice.md). Then both rolls count, and the cell may need the command again.

`what_an_operator_has_given_up_does_not_come_back_with_a_map_of_an_earlier_era` failed before. It tests the join alone: the simulator does not join maps.

**Making the voters holders broke it,** as is [told above](#what-is-left). A `recover` that names no node, and so has the two blank ones among its survivors, did not: only the one that got data was listed.
