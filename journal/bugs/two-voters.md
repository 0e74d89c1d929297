# two-voters: a death while a replica was replaced needed an operator

## How it showed

The simulator's seed 2007402439 found it, and a review of fc20509 staged it on real processes. A node is away, and is being replaced. One of the other two dies, and the first comes back.
Three nodes of four were up, and the cell waited for the dead one.

## Cause

The leader removed the absent voter first, as if it were dead for certain, and promoted the newcomer afterwards. In between the cell had two voters, and needed both.
The other order is no better: with four voters, of which one is dead, the cell depends on the newcomer.

## Fix

Joint consensus, for this one case. `Membership::outgoing` holds the old voters for one entry, and a majority of both sets must agree to everything.

A replica that has not heard that the joint state is over may still need the leaver's vote, which counts only if etcd enrols it. So the leaver stays as a learner for one more change, and until that has
committed the leader does not report its roll, on which the planner would let the leaver go.

## What it cost

One more change of membership for each replacement. The membership has a new field, in the log, in snapshots and in hellos. It is not in backups.

## Tests

- `a_cell_outlives_a_death_at_each_step_of_the_replacement_of_a_voter` (simulator) failed before the fix. Seed 2007402439 is among those that CI runs, though its timing has shifted since.
- `a_voter_that_is_off_the_roll_changes_places_with_its_successor_in_one_step` (`cell`) replaces the test of the old order.
- The model: `a_voter_that_is_off_the_roll_can_change_places_with_its_successor`, and `a_change_of_places_without_joint_consensus_leaves_two_majorities`.
- The review's stage on real processes waits for a cell with two voters, and now finds none. Made to strike when a cell has four, it went on after 0.5 s.

## Attempts to break it

3,100 random runs in the simulator aimed reboots, restarts, cuts, snapshots and one old or empty disk at strikes and changes of voters, with 2 to 5 replicas. Most began their faults when a cell had a voter too many and one off the roll.
None made Raft panic, had two leaders or lost a commit. Two found [another bug](dismissed-replica-taken-for-a-lost-disk.md), and two ended early by a mistake in the script. After that fix 3,000 more passed.

Seed 2007402439 passes. The unit test fails without the joint step. Of the review's two simulator tests one passes unchanged. The other waits for a cell with two voters, and finds none.
