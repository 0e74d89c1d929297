# forgotten-muster: a wiped etcd let identities from before a muster elect a leader

## How it showed

The model found it, with `--switches 2 --wipe`, and the simulator staged it. n3 is down and off the roll. n2 is moved to another machine, and n1 and n2 hold a muster and commit. n1 goes down, etcd is wiped,
n2 goes back to its first machine, and n3 returns. Those two put back a map that knows of no muster, and elect a leader that lacks the commit. It has not been staged on real processes.

## Cause

A muster ends only the identities that it hears. n3 was not heard, nor was n2's first machine, and those two are a majority of the old group. They can meet only if etcd enrols n3 again, and
[the fence](old-identities-outlive-a-muster.md) comes in that same map. A map that is put back enrols every seat, and may have no fence.

## Fix

- **A doubted map gives no voter its vote back** (`Roll::enrols`). A leader may still put that node on the roll in its log, and it counts once that has committed. That takes a majority which was on the roll all along, and a muster would have
  ended one of those. It is the log that says who was struck off, so the age of the map does not matter: one from before the strike has a later edition once it is put back, and is doubted like any other.
- **A cell that needs that vote holds a muster** (`Report::could_win`), which hears everybody. So it hears n1, or else [waits](first-machine-taken-for-proof.md) if n1 has been erased.
- **The roll that ends the doubt is fenced,** as a muster's is (`planner/rolls.rs`). It has committed, so a log that lacks it could not have won an honest election.

## A restore in silence

This is fixed too, since [a map is believed only in the etcd term that wrote it](../140-a-map-is-believed-for-one-term.md). The second run below now waits as well. Until then, this was the argument for leaving it.

If etcd is not wiped, but restored from a backup of before the muster, and [no running node has a later map](etcd-goes-back-unnoticed.md), nothing is doubted, and the commit is still lost.

Take the backup when n2 leaves its first machine. In another run n2 only stops at that moment, n1 dies for good, etcd is restarted, and n2 and n3 come back. The two nodes, their machines and etcd hold the same in both runs. In the second, a majority
has whole disks, etcd has lost nothing, and the cell [must go on](../../docs/concepts/guarantees.md). No rule can wait in one and go on in the other. To delete the cluster's keys after a restore makes it a wipe.
That is so for a copy of etcd's folder. A `snapshot restore` [leaves a sign](etcd-goes-back-unnoticed.md#fix-for-etcds-own-snapshots), and is now taken for a wipe.

Once commits are lost so, nodes may also stop, since other cells' mail no longer fits the books. Two did in the independent check's seed 95240.

## What it cost

- The wipe has such a twin too: n3 is off the roll, n1 dies, etcd is wiped, and n3 returns. That cell used to go on. Now it says that it waits for n1, and `recover` ends the wait and loses nothing. The same holds if n3 returns first, and n1 dies before n2 has
  heard that the roll with n3 has committed. A node that has not been struck off is not affected.
- With every node running, such a cell holds a muster where it used to hold an election. With a blank newcomer and a rebooted voter as well, it
  [waits for `recover`](first-machine-taken-for-proof.md#what-it-cost).
- A `recover` by a caller and survivors that all know nothing of the end of the doubt must be repeated, [as after a muster](old-identities-outlive-a-muster.md#what-it-cost). That too is from reading.
- No encoding has changed.

## Tests

In the simulator. The first and the third were seen to fail with their rules taken out.

| rule | test |
|---|---|
| no vote back | `identities_from_before_a_muster_elect_no_leader_though_etcd_has_forgotten_it`. It was the expected failure, and now also demands that the cell goes on when n1 is back |
| a muster instead | `after_a_wipe_a_cell_that_needs_a_node_that_was_struck_off_holds_a_muster` |
| the fence after the doubt | `nor_do_they_elect_one_after_the_doubt_has_ended` |
| the cost | `after_a_wipe_or_an_election_in_etcd_it_says_whom_it_waits_for_and_recover_then_loses_nothing` |
| the term | `identities_from_before_a_muster_elect_no_leader_though_etcd_is_restored_in_silence` |
| no cost while the term lasts | `a_node_that_was_struck_off_takes_a_dead_ones_place_while_etcds_term_lasts` |

In the model, `a_node_can_go_back_to_its_first_machine_though_etcd_has_forgotten_the_muster` holds, and two tests take out `doubt-the-return` and `fence-after-doubt`. It cannot combine a second machine with `--newcomers`.

## Wrong guesses

**The first rule alone left two cells without a leader, with every node running,** and was taken out again. `could_win` still took every voter on etcd's roll for one that would soon be counted. So each replica expected an election, and none called a muster.
The election needed the doubt to end, and that needed a leader. That trial also kept the node out of the roll that a leader proposes, which is not needed.

**The first two rules sent a cell with whole disks to the operator.** With a blank newcomer and one rebooted voter, the muster could not rule out a move, where the election had not had to. So for a while that check was left out if a majority still had its identities. That [lost commits](first-machine-taken-for-proof.md), and the wait is back.

**The first two only put the loss off.** The model found that with a second proposal. The new group confirms the roll, the doubt ends, and the fence stays forgotten. n3 is then enrolled in earnest, and n2 goes back. Hence the fence.

## Attempts to break it

A second AI model broke it, in the simulator and then in the model: the muster hears n1, but n1 may have been replaced and erased. That is [first-machine-taken-for-proof](first-machine-taken-for-proof.md), which also describes the random runs that followed.
The rule of no vote back and the fence held in those runs, which are weak. By reading, the fence stops no sound majority: a majority has the entry that it names, and a replica without that still votes and takes entries.

## Attempts to break it

A model that wrote none of the cure made these, with [the independent check](../170-the-check-after-the-cures.md).
`forgotten_muster --how restored`, which lost commits on 7baf042, lost none.
