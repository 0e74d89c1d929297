# death-and-reboot: a death and a reboot need an operator, in either order (open)

## How it showed

It was a known limit, and a review of fc20509 staged it. One node of three dies for good, and a second reboots before the first has left the roll, which takes about six seconds. Or one is down for a reboot,
and a second dies before it has caught up. Two nodes are up with whole disks, and the cell waits for the dead one. No answer is wrong, and `recover` goes on without it.

## Cause

A machine that has rebooted cannot prove that its disk is not an old copy. So its replicas have no votes, a muster is needed, and that must hear everybody on the roll.

## Fix

None yet.

**A death, and then a reboot: none is possible.** Cut n3 off. In one run n1 and n2 commit x, n1 stops, and n2 reboots with a disk from just before x. In the other there is no x, n1 dies, and n2 reboots with its true
disk. n2, n3 and etcd are the same in both. To go on loses x in the first, with only one bad disk, which the first promise forbids. So both must wait. Five replicas bear it.

**The other order can be cured, if the rebooted node was away long enough to leave the roll.** Every commit since then is on the third node, which never stopped, so the rebooted disk need not be trusted.
What is missing is proof that the rebooted node's old identity was not counted again meanwhile. Left to try: let etcd record the lineage under which it enrols a node again. A muster may then do without the dead
node if the third still has its identity, has applied the strike, and the second has been enrolled since only under the lineage that it has now. That belongs in the model first: entries just after a
change of voters can commit under the voters from before, so "an intact replica is in every majority" is easy to get wrong.

## What it cost

Nothing.

## Tests

- **Expected to fail:** `a_cell_outlives_a_death_and_a_reboot_at_once` and `a_node_that_rebooted_while_it_was_off_the_roll_can_stand_in_for_one_that_dies` (simulator).
- `a_death_and_an_old_disk_at_once_lose_nothing` is the run that the first cannot be told from, and passes.
