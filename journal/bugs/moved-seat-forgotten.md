# moved-seat-forgotten: after etcd was wiped, a muster went on without a seat that had moved

## How it showed

Seed 704279667582, at e2e89d3, in a sweep of new seeds: "cell 1 has taken LetterNo(22), which was never sent". Cell 0 had lost commits.

One replica, n3, is cut off from the others and from etcd. n2 is drained, its seat moves to n6, and its replica is erased. n1 and n6 commit. Then etcd loses its data, n1 comes back with an old disk, and n6 is out of reach.
The map that is put back is from before the move. n1, n2 and n3 are its whole roll, so they hold a muster, and go on without n6.

## Cause

[wiped-etcd-old-roll](wiped-etcd-old-roll.md) relies on this: a newcomer votes only once a majority has an entry that names it, so the best log leads to it. That allows for one bad disk. But a replica that has lost its
seat is erased, by the rules, and that is a second. To the muster it looks like a seat whose disk was lost.

The seed is harsher than real nodes, since its n2 forgets the later map and keeps the erasure. A real one would put its own map back, with n6 in it. But a drained node's folder may be thrown away. If a node is then started
under its name, with an empty folder, the old map gives it the old seat, and the same happens. The scenario stages that.

There is no such hole while etcd keeps its data. The newcomer is on the roll before it counts, so every muster hears it, whatever the logs say.

## Fix

While a roll is doubted, a muster looks at the voters of the best log (`check_no_move_is_forgotten` in `cell/src/replication/founding.rs`). Any blank disk among them may have been erased by the rules, and a
minority of the others may be old besides. If those together could be a majority, they could have moved a seat and forgotten it, and the muster waits. A voter that still has its identity, and is on the log's roll,
is not old. At first its lineage was enough, but [that was wrong](first-machine-taken-for-proof.md). With three replicas: beside one blank voter, both others must have that proof.

It does not ask why the disk is blank, nor which nodes or maps there are. So it is the same for a drain and a rebalance, for a node that the old map lacks, and for an etcd that was wiped or was seen to be restored.

`status` says why the cell waits. The wait ends when a node with a later log is heard, or with `recover`, which used to refuse a cell whose nodes all answer.

The other cure that was sketched, to wait until every node in the map has reached etcd, was not built. It misses a seat on a node that the old map does not know.

## What it cost

If etcd has lost its data, one voter's disk is empty, and another voter has rebooted or is off the roll, the cell needs `recover`. One power cut does that, if it destroys a machine that has both etcd and a node. Nothing is lost by it.
No rule can spare that case: the three nodes and etcd are, byte for byte, as they are in this bug. A wipe or a power cut with whole disks needs no operator, nor does a wipe with one empty disk while the others run on.

Both together need none either, but for these cases. If a voter is off the roll, and a newcomer has a seat but no data yet, the cell waits for `recover` even when that voter is back. See below.

So does a cell that has not grown again since an earlier `recover`, if its survivor reboots while etcd loses its data, and one that [lacks a voter](stranger-stands-in.md#what-it-cost) for another reason.

## What is left

- If etcd is restored and nobody notices, no roll is doubted. That is [etcd-goes-back-unnoticed](etcd-goes-back-unnoticed.md).
- A node that was dismissed, and comes back with an *old copy* of its folder, is a second old disk. Nothing can tell that from a power cut.
- `recover` cannot ask about a node that the old map lacks. If such a node has the last commits and is left switched off, `--accept-data-loss` goes on without them. It warns of that, and the node [keeps its data](unasked-node-erased.md) when it returns.

## Tests

- `a_muster_on_a_map_that_was_put_back_takes_no_drained_node_for_a_witness` was the expected failure. Its staging is the same, but its end is new: it reads the commit back and checks the history, and does not
  wait for the whole world to heal. Its other cells have not left the emptied node, so they have really lost two disks of three. They used to go on, and now wait.
- `a_power_cut_that_costs_a_disk_and_etcds_data_is_explained_and_recover_then_loses_nothing`, in the simulator and on real processes, and `a_power_cut_that_costs_only_etcds_data_stops_no_cell_in_the_middle_of_a_drain`.
- On real processes, `a_wiped_etcd_and_an_old_disk_lose_nothing_that_has_moved_to_nodes_which_the_old_map_lacks`. Without the rule its old cells find leaders again, and it fails.
- The independent check's `forgotten_drain` lost sessions and gave wrong answers under load before the fix, and passed with it. Its `machine_with_etcd_lost` stages the cost.
- The model has the rule `allow-for-erasure`. Without it the checker finds the loss, and with it 2,862,567 states have none. It had missed the bug because no test had both `--wipe` and `--erasures`.
- Seed 704279667582 fails without the rule, passes with it, and is in `failed-seeds.txt`. The first 2,400 seeds with rollbacks pass.

**The seeds with rollbacks were changed.** They demanded that every cell go on by itself, also in the state that is now known to be unsafe: 17 of the first 400 ended in the new wait. Their faults are the same.
But if a cell says that it waits for this reason, and the simulator's own record of the disks and the reboots bears that out (`may_hide_a_move`), the calm now begins with `recover`. That must go on in place, and the whole history must still pass every check.

## Attempts to break it

**A blank learner broke it,** since only voters were counted. n3 is dead, and n4 is a learner in its place. A muster gives n4 a vote, and n2 never hears the outcome. n2 and n4 are replaced, and n4's folder is thrown away.
After the wipe, n1's old disk and n2's both say that n4 has never voted. So the count is now made a second time, over all members that are on the log's roll, as such a muster would have made them voters.
`nor_does_it_take_a_learner_for_one_if_a_muster_may_have_given_that_a_vote` fails without that. A drain has four on its roll, so its blank newcomer makes nobody wait.

That count holds only if a muster on a roll of four makes four voters. One with a stand-in made three, so now the voter that it does without keeps its vote (`keep_stood_in`). Until the leader has removed one, commits need
all three that are left. That case was found by reading. It has a unit test, and [the model](#in-the-model) shows the loss.

The first staging of the learner lost commits for another reason: [stand-ins-forgotten](stand-ins-forgotten.md).

**Another AI model then broke it twice more,** in the simulator. Both tests are in `wipes.rs`, and failed first.

- **After `recover`, no blank voter is needed.** n2 and n3 lose their disks, and `recover` goes on from n1, whose disk is copied then. The cell grows onto n4 and n5, and commits. They go down, etcd is wiped, n1 gets the copy, and n2 and n3 start
  with empty folders. The only voter was n1, which is not blank, so the muster went on without the commit. Now it waits whenever the voters could have forgotten, blank or not, and `recover` accepts that state:
  `an_old_disk_from_just_after_a_recovery_does_not_go_on_without_those_that_it_has_grown_to`. Its twin with a true disk is `a_lone_survivor_that_reboots_beside_a_wiped_etcd_can_be_recovered_again`.
- **`recover` passed over the very node that the cell waited for.** In this bug's own scenario, n4 is in the old map, has no seat there, and is down. Without `--lost`, `recover` found "a majority is left", and would have given up the last commit.
  On a doubted roll it now refuses until every node of the map answers or is named: `recover_does_not_pass_over_a_silent_node_to_which_a_seat_may_have_moved`. That also covers one that leads the cell behind a dead admin port.

These did not break it. 1,200 random runs with three, four and five replicas had deaths, cuts, drains and reboots, and then a wipe, a minority of old or empty disks, emptied folders for replaced nodes, and sometimes a restart before the muster.
They are weaker than their number: 92 went on, none of them short of a commit, 22 waited by this rule, 17 had no map to put back, and the rest waited for another reason. That test was not kept. 1,400 seeds with rollbacks passed under the simulator's own judge.

Only read: a doubt ends only when a leader has the map's edition in its log, which takes a majority of the voters. And the second count can wait needlessly with four or five replicas, if the log's roll has only three nodes, one blank and one rebooted.

**A third AI model** took out the repairs for `recover` and for silent nodes, and their three tests failed. Then about 3,500 random runs, three in four with five replicas, aimed crashes at the steps of a move. Each then lost etcd's data, with a minority of old or empty disks.
About 2,300 got that far, and in about 500 the cell went on before all nodes were back. Some 200 ended in this wait, and `recover` accepted each. No history was wrong. That test was not kept.
Three runs showed a stall, which is fixed with [erased-holder-taken-for-a-lost-disk](erased-holder-taken-for-a-lost-disk.md). Two more stalled only because the simulator tells maps apart by their versions, and had given one out twice.
A test of `recover` beside a forgotten node found [unasked-node-erased](unasked-node-erased.md).

**Another AI model** looked at the rule that nobody is promoted during a doubt. In 40 runs etcd was wiped at a random moment of a replacement, a drain or a reboot, and each time the doubt ended and the cell had three voters again. That test was not kept.
By reading, a doubt ends with a new roll in the log, which needs the same majority as a promotion would. `recover` on a doubted cell that has all its nodes goes on from the best log of all, unless [the logs have forked](fork-across-terms.md#attempts-to-break-it). That it now refuses.

## In the model

The two rules for learners are `count-the-learners` and `keep-stood-in`, with `--newcomers`. Each loss takes about 25 steps on five nodes, which is too deep for a search from the start. So its test gives the steps up to the
strike of the learner, and the checker finds the rest. With the first rule, nothing that can follow those steps loses a commit. With the second, the steps cannot be taken. Five replicas were not checked: the model has at most five nodes.

At first the model erased nothing after a wipe, because it found a loss otherwise. A live voter of three is removed, and told to erase its replica. The map that is put back enrols it again, and a leader that has not applied the
removal commits with it. Then the order arrives, and the leader loses its disk. But a real leader removes a live voter only from four, or by joint consensus, and a commit is then on two disks that stay. The model now keeps to
that wherever it has both a wipe and erasures, and erases at any time. A move with an election, a wipe and an empty disk has no loss in 34,222,337 states.
