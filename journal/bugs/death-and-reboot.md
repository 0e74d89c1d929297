# death-and-reboot: a death and a reboot need an operator (narrowed)

Fixed if the rebooted node was away long enough to leave the roll, and the third has run all along, unless a further fault spoils the muster. Open otherwise, and for the main case no fix is possible.
**The fix widened [memory-goes-back](memory-goes-back.md),** which loses commits: see [below](#what-it-cost).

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
- **It relies only on voters that have run all along.** A node that has a voter of its trusted lineage in the best log must [vouch for etcd](etcd-goes-back-unnoticed.md), and so must one replica at least. They must still do so
  when the grant has reached them. That rules out an etcd that has been restored, and a folder that has gone back with its note.

The node that is left out may be alive, and keeps its identity. That takes three more rules, each of which the model shows to be needed.

- **A voter that comes back onto the roll counts only under the lineage that etcd has enrolled.** Otherwise the stand-in can go back to a machine that it has left, and elect the node that was left out. An identity now carries 16 bits of its lineage. The leader removes such a voter no later than it puts the node on its roll.
- **A node is not trusted while the best log counts a voter of its under another lineage.** It may have voted on another machine while etcd was down.
- **A leader takes up a muster's membership only when it has stepped down,** or it would count the new voters in its old term.

Two more rules close gaps at the edges. Each was a stall that [the seeds](#attempts-to-break-it) had met.

- **A stand-in vouches before it is given a vote.** From the moment that an entry names it as a voter, it may have committed with the leader, so a muster relies on it only if it has run all along. It could not say so until it had been a voter for
  300 ms. Now a leader counts learners as caught up too, and a cell that is one vote short promotes a trusted learner only when that vouches, or is out of touch with etcd. So does [one that has all its voters](spare-votes-too-soon.md).
- **etcd strikes a node off only when a majority knows that the strike has committed.** Until the follower knows, it counts the old voter, and must wait for the leader. This does not shorten the time in which a death stops the cell.
  It makes "off the roll" mean what we say that it means.

We had not foreseen the last of the three. The model also refuted three drafts of the first: the bar must hold while the strike is in the log and not yet applied, it must hold for the candidate itself, and the runtime now raises the edition when etcd lifts it.
It found a gap in [the fence](old-identities-outlive-a-muster.md) as well.

## What is left

**A death and a reboot while both are on the roll: no fix is possible.** Cut n3 off. In one run n1 and n2 commit x, n1 stops, and n2 reboots with a disk from just before x. In the other there is no x, n1 dies, and n2 reboots with its true
disk. n2, n3 and etcd are the same in both. To go on loses x in the first, with only one bad disk, which the first promise forbids. So both must wait. Five replicas bear it. The same goes for a reboot that is too quick to leave the roll,
until that node has caught up.

**We did not shorten the six seconds.** It would be safe: the model strikes nodes at any time. But five of them are the lease in etcd, and the leader's three run meanwhile. With a lease of two seconds, any pause that long would take a node off the roll, and it would
then need etcd to be counted again. That trades a rare stop for a commoner one, and closes nothing. A node that shuts down in good order could leave its last write in etcd, as proof after the reboot. That was not tried.

The cell also still waits if the third node has restarted, been paused for five seconds or lost touch with etcd since the cell last had a leader: a folder that has gone back, or a restored etcd, looks the same.
The same goes for a newcomer that has a vote. And it waits if the stand-in reboots a second time before it has caught up, or if etcd has lost its data. With an even number of replicas the old voter cannot be removed first, so a stand-in does not count while it catches up.

Seeds found two more ways, in which a muster had done without the dead node, and the stand-in then gave up the vote that it had got. Both are cured: [found-comes-late](found-comes-late.md) and [late-hello-ends-a-stand-in](late-hello-ends-a-stand-in.md).
The cell still waits if a restart or a death cuts such a muster short. A muster that no reboot has made necessary [is no longer held](death-in-a-muster.md). With five replicas it also waits if an old hello starts a second muster, which the stand-in joins and another refuses. Neither loses anything, and no cure was tried.

## What it cost

A lineage for each replica in the map, and in each node's report. A reboot makes one more edition of each of the node's rolls. A returning node is enrolled a moment later. The muster waits for the dead node's lease to lapse, so such a cell stops for five seconds or more.
An identity has 32 random bits in place of 48.
A node that returns from off the roll, or a spare that takes its place, gets its vote about 0.4 s later. A death in that time needs a muster, and so waits for an operator if the third node loses etcd as well. A strike reaches etcd up to a heartbeat later.

**It can lose a commit that used to be kept.** n3 is down for a reboot, and off the roll. n2's running machine is copied, n1 and n2 commit x, and n1 stops. n2 is resumed from the copy with its process, so soon that its connection to etcd
and its lease still work. That leaves about 1.5 s for the commit, and five for the whole. n3 returns and stands in, and x is lost. The cell used to wait for n1, which has x. No rule can prevent it: to n2, n3 and etcd
this is the very run that the fix is for.

We built the undoing of the fix, and kept the fix. An ordinary failover loses x in the same run, if only n3's process has restarted and not its machine. And without the fix a routine reboot and a death stop the cell until
`recover`, which may itself lose tasks. We judged that to be the worse.

## Tests

- **Expected to fail:** `known_bug_a_cell_outlives_a_death_and_a_reboot_at_once`. `a_death_and_an_old_disk_at_once_lose_nothing` is the run that it cannot be told from, and passes.
- **Expected to fail** too: `known_bug_a_cell_outlives_a_death_though_the_stand_in_restarts_before_word_of_the_founding` and `known_bug_five_replicas_outlive_two_deaths_though_only_some_join_a_second_muster`.
- `a_node_that_rebooted_while_it_was_off_the_roll_can_stand_in_for_one_that_dies` was an expected failure, and passes unchanged. `a_node_that_was_off_the_roll_can_stand_in_with_any_disk_at_any_moment_of_its_return` varies it.
- `a_node_that_has_been_counted_since_its_return_cannot_stand_in_with_an_old_disk` and `a_stand_in_that_goes_back_to_its_first_machine_elects_no_leader_with_the_node_that_was_left_out`. Each fails with its rule taken out.
- `no_cell_needs_an_operator_after_a_death_beside_a_node_that_rebooted_off_the_roll` aims random faults at it. The seeds from 791,000,000,000 do so under load, and most draw the death. In half of them the rebooted node returns first. Other seeds withhold it, since a crash could follow.
- `a_node_can_stand_in_for_one_that_dies_just_as_it_gives_it_a_vote` and `..._as_soon_as_etcd_has_struck_it_off` failed before their rules.
- The scenarios in `stand_ins.rs`, which are described below. One is **expected to fail:** `known_bug_no_node_stands_in_beside_a_resumed_process_that_has_never_lost_etcd`.
- The model's `stand_ins` tests, with one for each rule taken out.
- `stage.py reboot_then_death`, on real processes.

## Attempts to break it

The random test ran for 400 seeds, with crashes, pauses, cuts and outages of etcd before and after the death. In 284 the death came before the rebooted node had its vote. None failed. [The model](../../testing/model/README.md#sizes-that-have-been-checked) was checked to 120 million states.
It has one node with two machines. It does not have `recover`. The vigil came later, with `--vigil`.

**A second attempt lost commits in five ways,** in the simulator. In each, one disk has forgotten a commit, and the nodes that have it are only down for a while. Each test failed with its rule missing.

| what happened | its test | now |
|---|---|---|
| etcd is restored to when n3 was off the roll, and trusts n3's old disk anew | `an_old_disk_does_not_stand_in_on_the_word_of_an_etcd_that_is_restored_in_silence` | some replica must vouch |
| The third node's folder goes back with its note, and so keeps its lineage | `no_node_stands_in_beside_a_folder_that_has_gone_back_with_its_note` | the same |
| That, with five replicas, where another node vouches | `of_five_replicas_each_voter_that_a_muster_relies_on_must_have_run_all_along` | each voter must vouch |
| Its process is resumed, and notices only during the muster that it has lost etcd | `no_node_stands_in_beside_a_resumed_process_that_loses_etcd_at_any_moment_before_the_grant` | it must vouch after the grant |
| Its process is resumed, and never loses etcd | `known_bug_no_node_stands_in_beside_a_resumed_process_that_has_never_lost_etcd` | **open** |

These did not break it, and are tests now: a leader that was left out while it was only paused or cut off, and returns with or without etcd; a death at five moments after `recover`; and a stand-in once that cell has grown again.
Nor did 150 random runs in which two nodes had each changed machines, and went back in turn beside a node that was cut off. In 100 runs of rolling reboots while the world grew, with three to five replicas, no cell stalled.

**The seeds from 791,000,000,000 were narrowed after stalls, and are wide again.** Six of the first 200 had waited, and then one of 600. So the node was made to return only after the death, and the death to wait until all knew of the strike,
and until every replica said that it vouched. With the first two undone, 9 of 500 seeds waited, each with two voters in force. The second stall did not come again, but a scenario showed that the guess at its cause was a real one. Both are [cured](#fix).
With the third undone as well, 2 of about 175 waited, where a spare was taking the rebooted node's seat, so the rule was extended to spares. 1,000 seeds then passed with all three undone.

The random test used to take the runtime's word for who cannot vouch. Now a wait is excused only if the test itself has restarted or paused a survivor, or stopped etcd, since the cell last had 1.5 s of peace, and only in a cell in which the
rebooted node had no vote yet. It passed for 260 seeds. A second test leaves those faults out, and excuses nothing: all 110 early deaths of 150 seeds went on.

**A paused twin, and lineages that collide, did not break it.** `a_paused_twin_that_wakes_on_the_first_machine_elects_no_leader_that_lacks_a_commit` pauses a node, starts it on a second machine, leaves another node out from a random step
of its return on, and then wakes the first machine beside that one, without etcd. It ran for 150 seeds, and for 150 more in which the 16 bits of the two lineages are the same. The cell had gone on in 113 and 64 of them, and the twin
never helped a leader to stay. That was before the two rules above; 20 of each run with the other tests. After a collision the old voter is taken for the stand-in's own, which cannot vouch while that has a vote. So the cell waits, once in 65,536 times,
until the old voter has been removed, and then Raft itself keeps it out. The two machines never run at the same time in the simulator.

**The wait for a voucher kept no learner from its vote.** An AI model that did not write it made 1,300 runs in the simulator, with 1 to 5 replicas: a death, a reboot, an empty disk, a drain or a `recover`, while the newcomer or every node
lost etcd about once a second. All seats came to vote while that went on. The named tests of `testing/chaos` then passed on real processes, but for the two of three minutes, which were not run.

## A stand-in that dies in its muster

**Open.** `plain+talk/112101487` met it at acbd7eb0, and passes now only because its timing has changed. One node had lost its disk and left the roll, and a second was paused and out of touch with etcd.
The first came back as a stand-in, and the third gave up its vote for their muster. The stand-in then died for good. When the second node woke, the two would have elected a leader, but for that muster.

A cure needs a pledge that can be taken back, and so a proof that nobody has the founding. In this seed etcd had held an election, and could not give one. None was built.
`known_bug_a_cell_outlives_the_death_of_its_stand_in_in_the_middle_of_their_muster` stages it.

## The argument, checked

It was checked by an AI model that had not written the argument. **It stands for a death and a reboot while both are on the roll.** Nothing that outlives a reboot has seen x, unless each commit is written to a third place.

For a muster that a restart or a death cuts short, the page gives a reason and no proof. A cure may exist, and none was tried.
[290](../290-what-cannot-be-fixed.md#waits) names the test in which `recover` ends the wait with nothing lost.
