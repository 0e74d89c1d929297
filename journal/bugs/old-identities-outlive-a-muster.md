# old-identities-outlive-a-muster: a node that went back to its first machine lost a commit

## How it showed

A review of fc20509 staged it, in the simulator and on real processes. n3 is down, and leaves the roll. n2 is started on another machine with an empty folder, so n1 and n2 hold a muster, and commit a payment.
n2 then goes back to its first machine, and n3 returns. They elect a second leader, and the payment is gone, though n1 and etcd ran throughout.

## Cause

A muster ends only the identities of the processes that it hears. n2's first machine still had its old one, with a note that proved it. That and n3's were a majority of the old group, which counted n3 as soon as
etcd enrolled it. Nothing told that group that a muster had been held.

## Fix

The planner records the edition at which it last granted a muster (`Wish::mustered`). A replica whose newest membership is older counts nobody (`Roll::is_ended`). n3 can be counted only through a new map, and the
fence comes in that map. A leader of such a group proposes no membership either, since a new roll would lift the fence.

**The model later found a gap.** The old identity can be sent the new group's entries, as a learner. If its log then has a membership from after the muster that it has not applied, the newest roll is not fenced, and the old voters are still in force.
With a voter that the muster did without, they elect a leader that may lack commits. The same goes for that voter. So a membership names its muster (`founded_in`), and a replica counts nobody while the one in force and the newest differ in that. In the simulator, `nor_do_they_when_one_has_an_entry_from_after_the_muster` fails without that.

etcd now also tells such a node that its proof is false: see [memory-goes-back](memory-goes-back.md). For an etcd that has lost the fence, see [forgotten-muster](forgotten-muster.md).

## What it cost

A field in the map. `recover` founds a group with the latest edition that its caller or any survivor knows. If all of those are from before the last muster, as they can be only while etcd is out of reach, two or more
survivors are fenced when it returns, and `recover` must be repeated. A lone survivor is not. That is from reading.

## Tests

- `identities_from_before_a_muster_do_not_elect_a_leader_after_it` (simulator). Before the fix: "nodes 1 and 3 both led in one term".
- `a_leader_from_before_a_muster_does_not_take_up_the_new_roll` and `survivors_are_not_taken_for_a_group_that_a_muster_has_ended_though_the_callers_map_is_old` (`cell`).
- In the model: `a_node_can_go_back_to_its_first_machine_after_a_muster`, and with a rule taken out `without_the_fence_ids_from_before_a_muster_elect_a_leader_after_it` and `an_old_id_that_has_the_new_groups_entries_is_elected_by_the_old_voters_on_the_new_roll`.
- The review's staging on real processes was run again, and the payment was there.

## Attempts to break it

The review's own simulator test passes unchanged. Both unit tests were seen to fail with their rules taken out. 500 new seeds with backups, some of which end in `recover`, and 1,500 with machines or etcd going back found no cell that the fence had stopped.

From reading, the fence can stop a sound group if etcd grants a petition that was left there before a `recover`, or if two merged maps differ on a muster that was granted and never finished. The cell then needs a muster, or `recover` again. Neither was staged.
