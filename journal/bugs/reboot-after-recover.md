# reboot-after-recover: a survivor that reboots waits for the nodes that were given up

**Open.** Nothing is lost, and no answer is wrong.

## How it showed

In the simulator, in an attempt to break [empty-disks-while-regrowing](empty-disks-while-regrowing.md#attempts-to-break-it), whose fix is not the cause. It was not staged on real processes.

Two nodes of three die, `recover` gives them up, and no new node is started. The third serves alone. A minute later it reboots, and then says that it "has lost its majority, and waits for the nodes with ids [2, 3]".

## Cause

Two rules meet.

- A muster must hear everybody on [the roll](../../docs/architecture.md#restarts), since a disk that has rebooted may be an old copy, and any other may have the last commit.
  `recover` leaves the lost nodes their seats, and so their places on the roll.
- While more nodes are away than are present, the planner calls none of them away (`Planner::take_attendance`), so none leaves a roll. The fault is then more likely in what it sees, as when the others are cut from etcd.
  To believe it would move the seats of sound nodes.

So it takes a `recover` that leaves fewer nodes than are away, and a reboot before enough new ones have run for some seconds.

## What to do

Start nodes under the lost ones' names, with empty folders, or run `recover` again. Neither loses a task, if the survivor's disk is not an old copy. To avoid the wait, start new nodes at once after `recover`.

## Why it stays

No cure was tried. The planner could call a node away that `recover` has named, however few are left. But that changes who leaves a roll just while a minority commits, where [four ways to lose commits](empty-disks-while-regrowing.md) were found.
It would need the model first, and the wait is safe.

## Tests

In `sim/tests/scenarios/backups.rs`:

- **Expected to fail:** `known_bug_a_survivor_that_reboots_does_not_wait_for_the_nodes_that_were_given_up`.
- `it_does_not_if_as_many_nodes_have_run_as_are_away` differs only by one spare node, and passes.
- `a_second_recovery_or_empty_nodes_end_that_wait_and_lose_nothing`.
