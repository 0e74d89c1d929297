# reboot-after-recover: a survivor that reboots waits for the nodes that were given up

Nothing was lost, and no answer was wrong.

## How it showed

In the simulator, in an attempt to break [empty-disks-while-regrowing](empty-disks-while-regrowing.md#attempts-to-break-it), whose fix is not the cause. An AI model that tested the system and had not written it later showed it on real processes.

Two nodes of three die, `recover` gives them up, and no new node is started. The third serves alone. A minute later it reboots, and then says that it "has lost its majority, and waits for the nodes with ids [2, 3]".

## Cause

Two rules meet.

- A muster must hear everybody on [the roll](../../docs/internals/architecture.md#restarts), since a disk that has rebooted may be an old copy, and any other may have the last commit.
  `recover` leaves the lost nodes their seats, and so their places on the roll.
- While more nodes are away than are present, the planner calls none of them away (`Planner::take_attendance`), so none leaves a roll. The fault is then more likely in what it sees, as when the others are cut from etcd.
  To believe it would move the seats of sound nodes.

So it takes a `recover` that leaves fewer nodes than are away, and a reboot before enough new ones have run for some seconds.

## Fix

In a cell that has been recovered, the planner calls a node away if it is out of touch and the leader does not have it as a voter, however few nodes are left. The leader then strikes it off the roll in the usual way.

No rule of the muster has changed. The planner already did just this whenever enough spares were running, and no commit depends on when a node is called away.

That made `recover_needs_no_etcd_the_second_time_either` fail. The survivor now heard its whole roll, and so waited for etcd's grant, in a muster that never made room for `recover`.
A caller now abandons such a muster for an operator's decree, which is no more than its crash would do.

## What it cost

A survivor that reboots before the strike, which takes some seconds and needs etcd, still waits. So does one whose disk has gone back to before `recover`. A second `recover` ends that. Empty nodes under the lost names did not, in three runs in which the survivor rebooted before etcd was back.
Until new nodes have joined, the survivor is like a lone node: its disk is the only one that a muster hears.

## Tests

In `sim/tests/scenarios/backups.rs`:

- `a_survivor_that_reboots_does_not_wait_for_the_nodes_that_were_given_up` was expected to fail before.
- `a_survivor_whose_disk_goes_back_to_before_the_recovery_waits_for_them`.
- `it_waits_if_etcd_was_down_and_a_second_recovery_or_empty_nodes_end_that_and_lose_nothing`. That test demanded the wait, so it now has etcd down until the reboot.
