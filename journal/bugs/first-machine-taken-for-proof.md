# first-machine-taken-for-proof: after a wipe, a muster believed a machine that its node had left

## How it showed

A second AI model staged it in the simulator, to break the fix of [forgotten-muster](forgotten-muster.md). n3 is down and off the roll. n2 is moved to another machine, and n1 and n2 hold a muster. n1 is replaced, and its folder is thrown away.
The cell commits on n2 and two newcomers, which go down. etcd is wiped, n2 goes back to its first machine, and n1 and n3 are started. They hold a muster, and go on without the commit. It has not been staged on real processes.

## Cause

Beside a blank disk, a muster on a doubted roll [waits unless the others are proved to be current](moved-seat-forgotten.md). The proof was a disk's lineage. But n2's first machine still has the lineage under which it became a voter,
and so has n3. Neither has forgotten anything. They were not there.

The fix of forgotten-muster had opened a second way to the same loss. It left that check out altogether if a majority of the old voters had their identities, which these two have.

## Fix

A node can get a vote on a second machine only from the other voters, who then know of it, or from a muster. A muster ends the identity of everybody whom it hears, and does without a voter only if a roll has left one off.
So a voter is now proof only if it still has its *identity* and is on the log's roll (`check_no_move_is_forgotten`). The check is made when the muster is called, since that ends the identities, and it is never left out.

## What it cost

After etcd has lost its data, a cell waits for `recover` in three more cases. That loses nothing, if no seat has moved.

- One voter's disk is empty, and another is off the roll, though nobody has rebooted. No rule can spare it: the three nodes and etcd are as they are in this bug.
- A voter is off the roll, its heir is still blank, and one other voter has rebooted. The same holds.
- One voter's disk is empty, and another has lost its identity in a muster that was cut short. That is from reading.

`recover` now accepts any cell that has a doubted roll and no leader, and does not work out again why it waits. No encoding has changed.

## Tests

In `wipes.rs`, and each failed first:

- `a_machine_that_a_node_has_gone_back_to_is_no_proof_beside_a_voter_that_was_struck_off`.
- `nor_beside_one_that_has_joined_a_muster_and_never_heard_the_outcome`.
- `nor_is_a_majority_of_old_identities_proof_that_a_blank_learner_has_never_voted` is the second way.

The model has the rule `prove-by-identity`. Given the steps up to n1's replacement, it finds the loss without the rule, and none with it. Two scenarios and two stages of the independent check demanded that a cell
go on by itself in the first two of those cases. They now allow `recover`, which must lose nothing: see [the verdicts](../bugs.md#since-fc20509).

## Attempts to break it

Only by its author. 3,000 random runs with three to five replicas had deaths, reboots, drains, cuts from etcd and musters whose outcome a node missed. Then came a wipe, emptied folders for replaced nodes, and one disk that was old, empty or
on a node's first machine. No history was wrong, and 179 went on after `recover`. 67 had no map to put back or had retired the cell. Five stalled only because the simulator tells maps apart by their versions, and had given one out twice:
they pass if it also compares the wishes. These runs say more about stalls than about losses, since 1,676 of them did not find this bug with the old check put back. That test was not kept.

4,700 seeds with rollbacks passed. On real processes, `machine_with_etcd_lost --how dead,control` needed `recover`, and lost nothing.
