# stand-ins-forgotten: after etcd was wiped, two voters that a muster had done without elected a second leader

## How it showed

In the simulator, while a case of [moved-seat-forgotten](moved-seat-forgotten.md) was being staged. No disk is harmed.

n3 is down and off the roll, and n4 is a learner in its place. n2 goes down too. n1 and n4 hold a muster without it, and commit. Then they go down, etcd is wiped, and n2 and n3 return.
They put back their old map, and elect a leader that lacks those commits. The simulator stopped at "nodes 1 and 3 both led in one term".

## Cause

A muster may [do without a minority of the roll](death-and-reboot.md). But with a voter that is off the roll, the absent can be a majority of the voters, and they keep their identities. Only etcd kept them from an election:
it would not enrol n3 without also telling of the muster. A map that is put back enrols everybody, and knows of no muster.

## Fix

No muster does without a node on the roll if the voters that it has not heard, outgoing ones too, are a majority of the seats (`can_do_without_the_rest` in `cell/src/replication/founding.rs`). So every muster ends the old group by itself, whatever etcd forgets.

## What it cost

If one node of three is being replaced, and a second dies before the newcomer has taken the first one's vote, the cell waits for either of the two, or for `recover`. It used to go on, with the newcomer as a stand-in.
Two of its three voters are gone then, which is more than the promises cover.

## Tests

`two_voters_of_three_that_were_away_lose_no_commit_when_they_return_to_a_wiped_etcd` failed before. It was not staged on real processes.

The model has the rule as `end-the-group`, and finds the loss without it. With its first form, that the absent are no quorum, it finds another: they have not applied the last change, and are a quorum of the membership before.
That is `end-the-group-before`. With both, a rebuild with two musters, a wipe, a bad disk and erasures has no loss in 18,181,003 states.

## Attempts to break it

**A swap broke it,** in the simulator. The first cure asked only whether the absent were a quorum of the best log's membership. n2 acknowledges the joint entry that swaps n3 for n4, and goes down before it hears that this has committed.
To n1 the absent are no quorum, so it holds a muster with n4. But n2 still has the old voters in force. After the wipe n3 elects it, in the term that n1 has used, and the logs fork with no disk harmed.
So the absent are now counted against the seats. `voters_of_the_outgoing_set_elect_no_second_leader_after_a_wipe` failed before.

Another AI model then staged five replicas while a sixth voter is being added: `three_voters_of_five_elect_no_second_leader_after_a_wipe_though_they_are_only_half_of_six`. With the first cure put back its logs fork, and the swap's test fails too. With the present rule both pass.
