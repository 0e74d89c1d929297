# erased-holder-taken-for-a-lost-disk: after etcd went back, a cell asked for data that it had itself erased

## How it showed

Seed 708386118005, at b9c4085 and 8ed5c8f: "the roll of cell 1 stays doubted". A seat moved from n4 to n6, and n4 erased its replica. n6 lost its disk, n2 rebooted, and etcd got back a map from just before n4 left the roll.
The cell said for good that "2 of its 4 replicas have empty disks" and "put their data back". Only one disk was lost. The first guess was that the other was a blank newcomer's, and that was wrong.

In that state the cell must wait anyway, for [another reason](moved-seat-forgotten.md), and should have given that one. But with two such moves the same cause stopped a cell whose three voters had all their data.

## Cause

The map that was put back still named n4 as a [holder](two-empty-disks.md), and a holder with an empty disk counts as a lost one. [An earlier page](dismissed-replica-taken-for-a-lost-disk.md#what-it-cost) had foreseen this.

Two more ways to wait for good turned up while it was staged:

- **`recover` could not end every wait for empty disks.** A muster counts the holders, learners too. `recover` looked only at the voters. If a voter and a learner had lost their disks and another voter had rebooted, the cell refused, and
  `recover` said that it "should recover by itself". That needs no fault of etcd.
- **A muster was put off for an election that could not happen.** A voter is off the log's roll, and the old map gives it no seat. The logs put it on etcd's roll, which `could_win` took to mean that it would be counted again. But only a node that has or is leaving a seat is ever
  enrolled. The cell had no leader, and gave no reason. A real node would end this by putting its own map back, if it reaches etcd.

## Fix

- While a roll is doubted, a holder counts only if it is a voter in the best log (`check_not_emptied`). One that the logs have merely not heard of is the business of `check_no_move_is_forgotten`, which allows for any number of blank voters.
- When a leader ends the doubt, its voters are the holders, and nobody else. The others say anew that they have data, and until the doubt has ended no leader promotes them.
- On a doubted roll, the message also suggests starting the nodes that have taken the empty ones' place.
- `recover` accepts a cell of which more than half as many holders as seats have empty disks.
- `could_win` counts on no voter's return while the roll is doubted. That rule came with [forgotten-muster](forgotten-muster.md), and made a narrower one needless.

To forget all holders with the doubt would have been simpler. But a voter that is cut off from etcd would then be no holder for as long as that lasts, and the loss of its disk could go unnoticed.

## What it cost

A learner gets no vote during a doubt, and then waits one more round trip through etcd. So if etcd fails again before the doubt has ended, a node that reboots stays a learner until etcd is back. No encoding changed.

## Tests

All are in the simulator, and each failed first.

- `a_drained_node_that_an_old_map_takes_for_a_holder_is_not_reported_as_a_lost_disk` is the seed's case, and failed with its words.
- `nor_do_two_of_them_stop_a_cell_whose_voters_have_all_their_data` and `nor_after_a_leader_has_ended_the_doubt`.
- `recover_ends_the_wait_for_the_empty_disks_of_a_voter_and_a_learner`.
- `no_muster_is_put_off_for_an_election_that_needs_a_voter_which_the_old_wish_does_not_seat`.

The two that begin with `nor`, and the last, put an old wish back behind the nodes' backs, as the seeds do. That is harsher than real nodes, which keep their newest map.
The model has the rules `doubt-the-holders`, `sift-the-holders` and `promote-after-doubt`, each with a test that takes it out.
The seed is in `failed-seeds.txt`, but need not replay the same events any more.

## Attempts to break it

Its author made the random runs that [moved-seat-forgotten](moved-seat-forgotten.md#attempts-to-break-it) describes last. A second AI model then broke it twice, in the simulator:

- **A voter that was no holder.** The doubted map named a learner as a holder, so the leader promoted it, while the end of the doubt took it off the list. It was cut off from etcd, and stayed off. Hence no promotion during a doubt.
  `a_learner_that_a_doubt_has_dropped_from_the_holders_gets_no_vote` failed before.
- **Two empty disks went unnoticed,** since one was a holder that no log named, and `check_no_move_is_forgotten` did not allow for it after all. See [stranger-stands-in](stranger-stands-in.md).
