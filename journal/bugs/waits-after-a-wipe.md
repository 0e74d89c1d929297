# waits-after-a-wipe: after etcd has lost its data, a cell with a sound majority may need `recover` (narrowed)

**Open.** Nothing is lost, and no answer is wrong. It is the price of [moved-seat-forgotten](moved-seat-forgotten.md), [first-machine-taken-for-proof](first-machine-taken-for-proof.md),
[stranger-stands-in](stranger-stands-in.md) and [forgotten-muster](forgotten-muster.md), each of which lost commits. But it breaks the promise that a fault costs only time.
It can follow [any election in etcd](../140-a-map-is-believed-for-one-term.md) too. Two ways in which a leader brought it on without need are [fixed](#fix).

## How it showed

Those pages foresaw it. etcd has lost its data, and a replica has an empty disk or is missing. A second has rebooted, or is off the roll. The cell then says that a replica "may have been moved", and waits.

It was the commonest failure in the simulator's sweeps. The judge there allows the wait only for what has been applied, and was left as it is. Seven seeds were traced.

| seed | what happened before the wipe | now |
|---|---|---|
| 744962515473 | A leader woke from a pause. It heard neither follower, and proposed to strike one off. The other's disk was empty | passes |
| 704472187241 | A leader proposed a strike, and a blank heir, 214 ms after its other follower had crashed | passes |
| 769223574866 | A follower came back with an empty disk and said hello. Its old self had answered 33 ms before, so the leader proposed to strike the third off | passes |
| 702876082078, 775909422750 | A node came back from a long reboot. The leader proposed to remove its old vote, and the power failed before the entry that would have taken it in again | pass |
| 710087413972 | Five replicas. The leader proposed to strike two off, 24 ms after the other two had got old disks. It could not know | **fails** |
| 713174907296 | Five replicas, one empty and one with a short log. A muster was called on the late hello of a node that had crashed. It came to nothing, but ended the other two's identities | **fails** |

The independent check has shown it too.

- `old_etcd --how restored,empty,soon`, with seeds 80115 and 93115. In the first, the one cell that a paused node had led waited, and in the second three of six. By reading, that is the first row above.
- `blackout` with `--rebuild`, with [seeds 91019](../167-runs-of-the-independent-check.md#on-b4a63c8), [92041, 92052](../167-runs-of-the-independent-check.md#on-b4e5069), [93041 and 93052](../167-runs-of-the-independent-check.md#on-517444c), and probably 80019.
  A node got a disk from before a replica was rebuilt on it, and so was empty for that cell, and the others rebooted. That is the case that stays.

`chaos run --seconds 90 --seed 9101` met it on 2786ff00. All nodes lost power, one's store was damaged and set aside, and etcd lost power 1.3 s after the last node was back. The five cells with a replica on that disk that had not yet held a muster waited.
That is no regression: `check_no_move_is_forgotten` is as in 92b0118b, which doubted the rolls at every election too. The doubt from etcd's restart earlier in that round had ended 1.2 s before the power failed.
The musters [were slow](muster-summons-the-gone.md), which is fixed. So the window is shorter, but `chaos` can still draw etcd's fault into it.

It could also strike after the doubt had ended. [Every voter was then a holder](holder-by-an-old-map.md#what-it-cost), even a blank newcomer for which a muster had only kept a vote. If another disk was emptied before that one had data, the cell said that two were empty.
That is [fixed](refused-again-after-recover.md#a-second-case).

The two seeds that fail in the table, and 767000000478, have since taken other courses, and pass. Their causes remain.

## Cause

A disk is also empty when its replica has been moved away, and only etcd knew where to. With one more replica that cannot prove that it is current, the cell may have gone on with nodes that the old map does not name.

A muster cannot tell whether the last entry of a log has committed. So a leader that proposed a strike with no majority, or left a seat with no member for a moment, made a doubt that need not have been.

## Fix

Both changes are in `Membership::next` and the steward that calls it. What a muster demands has not changed.

- **A leader proposes a strike only if a majority has answered its last heartbeat.** A voter whose node has just said hello under another identity does not count for that.
- **A returning node comes onto the roll, as a learner, in the entry that removes its old vote.** That used to take two entries. If there are several such votes, it is the entry that removes the last.
  Of five voters only one can go, so two nodes that return at once still take two entries, and the second keeps its old vote for a while.

**Why that is safe.** The first only withholds a proposal. The leader does what it would do had it heard the absent node a little later, and no commit depends on a strike being made.

The second must keep [the rule](death-and-reboot.md#fix) that an old identity is not counted when its node returns. No membership has both that voter and its node on the roll: the one before lacks the node, and the new one lacks the voter.
In between, `Setting::counts` bars a voter that is not on *both* rolls, unless etcd has enrolled its lineage, as it did before. The new membership is the one that the second entry used to make, and it changes the voters by one.
The model's leader already changes the voters, the roll and the learners in one step (`offer_memberships`).

## What it cost

A strike waits for a moment in which a majority has answered within a sixth of an election timeout. So does the removal of a learner that has gone. No encoding has changed.

## Why the rest stays

Start every node that the cluster has had. If the cell still waits, [`recover`](../../docs/operate/recovery.md#when-etcd-has-lost-its-data) ends that, and then loses nothing.

- **An empty disk beside a reboot, or beside a strike that has committed.** The nodes and etcd hold the same as in the runs that lost commits, which those four pages stage. A cell that went on here would go on there.
- **It does not help that every node answers.** The cell knows only the nodes in the map that was put back. In [moved-seat-forgotten](moved-seat-forgotten.md#tests) all of those answer, and the commits are on nodes that joined later. Only an operator knows that there are none.
- **Nor does it help to record a move on more disks first.** Of three, one is erased by the move and one may be old, so the third would have to record it. Then no seat could move while a replica is down, and no dead node could be replaced.
- **A muster that was cut short,** as in seed 713174907296. A replica that has joined one cannot know that the others did not finish it. `nor_beside_one_that_has_joined_a_muster_and_never_heard_the_outcome` stages that, with three replicas.
- **A strike that is proposed within 50 ms of losing the majority,** as in seed 710087413972. If a voter then dies for good, the cell [waits for that one](forgotten-muster.md#what-it-cost) after a wipe. See below.

## Wrong guesses

**Two heartbeats were allowed at first,** as for other changes. The kept seed 720610277992 then took another course, and failed: a strike was proposed 62 ms after a cut, and the voter behind the cut died.

**To believe only a strike that some disk has applied.** etcd strikes a node off only when a majority knows of the commit, so that looked safe. It was built, and the scenarios of wipes and rollbacks all passed, but for a new one.
A follower says that it knows before its disk does. If it crashes then, it takes for a proposal what etcd has acted on, and the cell goes on without its last commit.

**To have etcd wait until a majority has *synced* that knowledge.** That was built too. A replica told of no commit while its state was on its way to disk. On a doubted roll, a voter whose strike was only proposed counted again, and was proof against a move.

It loses commits with five replicas. Three have synced that n5 is struck off, and n4 has only logged the strike. n3 and n4 move to other machines, and the cell holds a muster and commits. They go back, n1 and n2 are down, and etcd is wiped.
n4 now counts n5. n3 knows better, but what it knows is not in its log, so it votes for n4 as well. They elect a leader that lacks the commit.

The knowledge would have to be a second entry, before every strike. That was not built, for it gains little: the same faults 50 ms later find the strike committed, and the cell must wait anyway.

## Tests

In the simulator's `wipes.rs`:

- `a_leader_that_has_lost_its_majority_proposes_no_strike_that_would_stop_the_cell_after_a_wipe` and `a_returning_node_leaves_no_room_for_a_stranger_when_its_old_vote_goes` failed first. Each rule also has a unit test.
- `nor_beside_one_whose_strike_that_machine_takes_for_a_mere_proposal` fails with the second wrong guess.
- `a_strike_that_is_only_proposed_is_heeded_though_a_majority_has_synced_that_it_committed` fails with the last one.
- `a_newcomer_that_was_blank_when_a_doubt_ended_is_not_taken_for_a_lost_disk`, in `old_maps.rs`, failed first.
- **Expected to fail:** `known_bug_a_cell_with_two_whole_disks_of_three_needs_no_operator_after_a_wipe`.

The five seeds that pass are in `failed-seeds.txt`. In each, the cell's history is the same as before up to the entry that the table names. In 744962515473 a cell still needs `recover`, for a reason that the judge allows.

## Attempts to break it

A second AI model found no fault. These ran together with [holder-by-an-old-map](holder-by-an-old-map.md) and [spare-votes-too-soon](spare-votes-too-soon.md). The stagings were not kept.

- **A laggard that logs the strike and the new entry at once** has the node on both rolls, and the old voter among its own. That was staged with five replicas, a crash before it had saved either, and the old machine back. It elected nobody:
  a restart takes up the last membership but one. Without a restart, by reading, Raft does not stand while a committed change is unapplied.
- **591 random runs around the new entry,** with three and five replicas, all passed the audit. The entry was kept from some followers and the leader cut off. Crashes, reboots, cuts and the old machine followed, but no wipe.
  Of six runs with five replicas that were traced, three had a strike in the same entry.
- **The time until a dead node is struck off** was taken in 160 idle settings: three to five replicas, election timeouts from 10 ms to 1 s, round trips of up to two thirds of that, jitter, loss, slow nodes and slow disks.
  The 80 with timeouts of 300 ms and 1 s were run without the fix too, and the fix added at most 0.4 s. The window runs from an answer's arrival, so a long round trip does not close it.
  In three settings, where a sync took up to a whole election timeout, there was no strike within a minute, with the fix or without. In the one that was looked at, no leader lasted.
- **`clamp` cannot panic:** its lower bound is at most `Silent`, and its upper at least that.
- The two scenarios fail with the fix taken out. The 152 kept seeds pass, and so do 150 new ones from each of 745,100,000,000 and 791,900,000,000.

## The argument, checked

It was checked by an AI model that had not written the argument. **It stands.** Promise 1 allows a wiped etcd together with one old disk, and a move empties a second disk with no fault at all.
A note that a moved replica leaves behind would tell a move from a loss only while that disk lasts, and a node that no longer has a seat may be emptied freely.
[290](../290-what-cannot-be-fixed.md#waits) names the test in which `recover` ends the wait with nothing lost.
