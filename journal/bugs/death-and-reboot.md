# death-and-reboot: a death and a reboot need an operator (narrowed)

Fixed if the rebooted node was away long enough to leave the roll. Open if both happen within seconds, where no fix is possible.

## How it showed

It was a known limit, and a review of fc20509 staged it. One node of three dies for good, and a second reboots before the first has left the roll, which takes about six seconds. Or one is down for a reboot,
and a second dies before it has caught up. Two nodes are up with whole disks, and the cell waits for the dead one. No answer is wrong, and `recover` goes on without it.

## Cause

A machine that has rebooted cannot prove that its disk is not an old copy. So its replicas have no votes, a muster is needed, and that had to hear everybody on the roll.

## Fix

A disk need not prove all of its past. A strike commits without the node that it strikes, so the others have all that this node acknowledged before it. What matters is that it has lost nothing *since*.

- **etcd trusts a lineage** (`Wish::trusted`): the one under which a node comes onto the roll, or under which it has caught up and votes. Any other lineage ends that, and raises the edition. A returning node is enrolled only once it has opened its store.
- **A muster may do without nodes that are away** if they, and the nodes that are not trusted, are a minority of the seats (`can_do_without_the_rest`). The last commit was acknowledged by a majority, so a trusted node has it.
  This asks nothing of which voters were in force, which is easy to get wrong. It does not hold for a doubted roll, or just after `recover`, when a minority commits.

The node that is left out may be alive, and keeps its identity. That takes three more rules, each of which the model shows to be needed.

- **A voter that comes back onto the roll counts only under the lineage that etcd has enrolled.** Otherwise the stand-in can go back to a machine that it has left, and elect the node that was left out. An identity now carries 16 bits of its lineage. The leader removes such a voter before it puts the node on its roll.
- **A node is not trusted while the best log counts a voter of its under another lineage.** It may have voted on another machine while etcd was down.
- **A leader takes up a muster's membership only when it has stepped down,** or it would count the new voters in its old term.

We had not foreseen the last. The model also refuted three drafts of the first: the bar must hold while the strike is in the log and not yet applied, it must hold for the candidate itself, and the runtime now raises the edition when etcd lifts it.
It found a gap in [the fence](old-identities-outlive-a-muster.md) as well.

## What is left

**A death and a reboot while both are on the roll: no fix is possible.** Cut n3 off. In one run n1 and n2 commit x, n1 stops, and n2 reboots with a disk from just before x. In the other there is no x, n1 dies, and n2 reboots with its true
disk. n2, n3 and etcd are the same in both. To go on loses x in the first, with only one bad disk, which the first promise forbids. So both must wait. Five replicas bear it. The same goes for a reboot that is too quick to leave the roll,
until that node has caught up.

**We did not shorten the six seconds.** It would be safe: the model strikes nodes at any time. But five of them are the lease in etcd, and the leader's three run meanwhile. With a lease of two seconds, any pause that long would take a node off the roll, and it would
then need etcd to be counted again. That trades a rare stop for a commoner one, and closes nothing. A node that shuts down in good order could leave its last write in etcd, as proof after the reboot. That was not tried.

The cell also still waits if the stand-in reboots a second time before it has caught up, or if etcd has lost its data. With an even number of replicas the old voter cannot be removed first, so a stand-in does not count while it catches up.

## What it cost

A lineage for each replica in the map, and in each node's report. A reboot makes one more edition of each of the node's rolls. A returning node is enrolled a moment later. The muster waits for the dead node's lease to lapse, so such a cell stops for five seconds or more.
An identity has 32 random bits in place of 48.

## Tests

- **Expected to fail:** `a_cell_outlives_a_death_and_a_reboot_at_once`. `a_death_and_an_old_disk_at_once_lose_nothing` is the run that it cannot be told from, and passes.
- `a_node_that_rebooted_while_it_was_off_the_roll_can_stand_in_for_one_that_dies` was an expected failure, and passes unchanged. `a_node_that_was_off_the_roll_can_stand_in_with_any_disk_at_any_moment_of_its_return` varies it.
- `a_node_that_has_been_counted_since_its_return_cannot_stand_in_with_an_old_disk` and `a_stand_in_that_goes_back_to_its_first_machine_elects_no_leader_with_the_node_that_was_left_out`. Each fails with its rule taken out.
- The simulator's seeds no longer withhold this death, but seldom draw it: none of the first 500 did. So `no_cell_needs_an_operator_after_a_death_beside_a_node_that_rebooted_off_the_roll` aims at it.
- The model's `stand_ins` tests, with one for each rule taken out.
- `stage.py reboot_then_death`, on real processes.

## Attempts to break it

The random test ran for 400 seeds, with crashes, pauses, cuts and outages of etcd before and after the death. In 284 the death came before the rebooted node had its vote. None failed. [The model](../../docs/models.md#sizes-that-have-been-checked) was checked to 120 million states.
It has one node with two machines, and does not have `recover`. A machine that [goes back with its memory](memory-goes-back.md) keeps its lineage, and so is trusted, as its vote is.
From reading, an etcd that is [restored unnoticed](etcd-goes-back-unnoticed.md) to a time when a node was off the roll trusts that node anew. If its disk is an old copy too, and another node dies, a commit can be lost where the cell used to wait.
