# found-comes-late: a stand-in gave up its vote when the last packet of a muster was late

## How it showed

It was the commonest form of [death-and-reboot](death-and-reboot.md) in sweeps: "a cell is not back", in seeds 791536277323, 791735125019, 791806054110, 791717701612 and 791068996814.
A muster had done without the dead node, and a cut kept its `Found` from the stand-in for more than three seconds. The cell then waited for the dead node, or for `recover`. Nothing was lost.

## Cause

A replica makes a new identity for a muster. After three seconds without word it gave that up for good, and the caller stopped repeating the word. Usually a second muster follows.
But the first had made that identity a voter, and a muster relies on a node with a voter only if it vouches for etcd. A stand-in that has never had a leader cannot.

## Fix

- The caller of a muster that did without a node repeats its `Found` until it has a leader, or calls another.
- A replica still starts over after three seconds, and is free for another muster. But it remembers the pledge. A late `Found` gives it the pledged identity back (`Recovery::take_lapsed`),
  if the one that took its place has done nothing but say hello: it has joined no muster and heard no leader, and its term and log are those that it reported.
- That is so only while a node on the roll is away, and never for a decree of `recover`. Otherwise another muster will do.
- A replica with the best log takes it only if another such log [has the new membership already](late-found-bars-a-second-muster.md).

**Why it is safe.** No rule about who must be heard, or who vouches, has changed. The pledged identity has never voted or acknowledged, and its log is the one that it reported. So the run is one in which `Found` came in time,
and the node was then cut off. The identity in between ends as if it had crashed. All that others have seen of it is hellos, and a muster acts only on a replica that still matches its hello, and ends that identity.
The pledge is in memory only, so a restart forgets it, and a new lineage voids it. The model has no clock, so a node that has taken up a founding may be silent for any time. What it lacked is that a leader hears those hellos, and removes the pledged voter as dead. `--late-founds` adds that.

## What it cost

The caller sends a `Found` to each member with each hello, while the cell has no leader. No encoding has changed, and an older build ignores a late `Found`.

A snapshot of a machine that is waiting for the word is now like one from just after it, if the word reaches it again: [memory-goes-back](memory-goes-back.md) applies to both.

The cell [still waits](death-and-reboot.md#what-is-left) if the stand-in restarts before it has the word, or the caller does before it has got one through.

## Tests

In `sim/tests/scenarios/late_founding.rs`:

- `a_stand_in_takes_its_vote_though_word_of_the_founding_comes_late` and `so_it_does_if_that_word_is_lost_for_as_long_as_the_muster_lasts` failed before.
- `a_replica_that_has_joined_otherwise_ignores_a_late_founding` fails if the identity in between may have been used.
- The last three of the seeds above still failed before the fix. They pass, and are kept. The first two had ceased to take that course.

## Attempts to break it

**The fix alone made a new stall.** If the stand-in is the caller, it can call a second muster, and the late word could overtake that. Each side had then given up what the other had taken.
[The caller now joins last](late-hello-ends-a-stand-in.md). `a_late_founding_and_a_second_muster_do_not_undo_each_other` failed without that.

`a_late_founding_loses_no_commit_among_other_faults` lets the word arrive among restarts, cuts, losses of etcd and an old disk. It found [two-musters-one-term](two-musters-one-term.md), which is older. It then passed for 400 seeds, and 20 are kept.

Another AI model then found that **the same stall remained with other callers:** [late-found-bars-a-second-muster](late-found-bars-a-second-muster.md), since fixed. No commit was lost, and no term had two leaders:

- `copies_of_a_late_founding_lose_no_commit_with_three_or_five_replicas` scatters dozens of copies of the word over a minute, among restarts, cuts and an old disk. It ran for 200 seeds, and for 400 with wipes of etcd. One of those could not stage its wipe, and the rest passed. 16 are kept.
- `a_late_founding_does_no_harm_before_during_or_after_a_decree`.
- A process was resumed from a snapshot of its lapsed pledge, after it had helped to commit. Without a copy of the word it stayed without a vote. With one it took the identity a second time. The cell waited in all four runs,
  but no rule is known to ensure that: it is memory-goes-back, as said above.
- The model's `an_id_that_a_leader_has_taken_for_dead_can_be_taken_up_on_late_word_of_its_muster`.
