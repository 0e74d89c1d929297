# muster-takes-an-absent-vote: two sound nodes of three waited for an operator

## How it showed

The simulator's seed 80482 found it, and the simulator was then made to withhold that fault. A review of fc20509 staged it on real processes too. A node is away, and the other two hold a muster.
One of those dies, and the first comes back with a sound, proved disk. The cell waited for the dead node.

## Cause

The muster replaced the absent node's identity by one that nobody has, though nothing had ended it. The node could vote again only after it had caught up, for which it needed a leader.

## Fix

A voter that a muster does without keeps its identity, even if its seat has gone to a newcomer that has no data yet. It is an ordinary member of the new group, which is behind. Two rules go with that.

- It has no floor. So a candidate must keep to its own, or a node with an old disk and the absent one would elect each other.
- A muster's membership is in no log. So it takes that from the others' hellos, or it could have the best log and not know whom to ask for votes.

`recover` keeps no such identity. The simulator no longer withholds the fault.

## What it cost

Nothing. `Status::vacant` now also lists the voters that are off the roll.

## Tests

- In the simulator, and failing before the fix: `a_node_that_a_muster_did_without_can_stand_in_for_one_that_dies`, `a_node_that_a_muster_did_without_can_lead_if_it_has_the_best_log` and
  `a_node_whose_seat_has_gone_to_a_newcomer_with_no_data_can_stand_in_after_a_muster`.
- `no_cell_needs_an_operator_after_one_death` tries 100 random orders, of which 4 failed before. Seed 80482 passes, though its timing has shifted since.
- The model: `a_voter_that_a_muster_did_without_can_keep_its_id`, and `a_candidate_below_its_floor_is_elected_by_a_voter_that_has_none`.
- The review's stage on real processes was run again with its seed, and passed.

## Attempts to break it

The review's own simulator tests pass unchanged, as do seed 80482 and 700 new seeds with plots against the muster. The random runs in [two-voters](two-voters.md) held musters while one or two voters were away,
and brought those back at any moment. None lost a commit, or had two leaders in a term. The unit test fails with the rule taken out.
