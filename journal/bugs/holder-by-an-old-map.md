# holder-by-an-old-map: two empty disks went unnoticed, since an old map was believed about the holders

## How it showed

It came up while etcd's [holders](two-empty-disks.md) were put into [the model](../../testing/model/README.md#the-restart-rule). That has four ways to it, and each was then staged in the simulator. None was staged on real processes.

In each, n4 gets a vote while it is cut off from etcd, and is not among the holders. It commits with the leader, and the third node does not know that it votes. Then both disks are emptied.
The cell should refuse to start. It went on from the third disk, without the commit.

| how n4 came to commit | why that was allowed |
|---|---|
| A muster gave it a vote | Its map was from before it came back onto the roll. Only a node on the roll waited to be listed |
| The same | Its map was from before a wipe, and named it as a holder. The end of the doubt had dropped it, as a learner |
| A new leader promoted it | That leader had such a map |
| It was promoted by the rules | The map that was put back after a wipe was from before that, and the doubt ended without it |

## Cause

The rules took a node's copy of the holders for etcd's. But a copy may be of any age, and a wipe takes nodes off that list.

## Fix

- A voter that a muster has made helps to commit nothing while its map is older than that muster (`Setting::is_unrecorded`). It need not wait if it came as a voter and a holder, with the best log, since etcd cannot have dropped it then.
- Nor does it stand for election meanwhile. If a replica without a leader, or a leader that has yet to commit, finds a later edition in the logs than its map has, it tells etcd, even if an election could be won.
- A leader promotes nobody while its map is older than the roll in its log, or than the last `recover`.
- The end of a doubt makes all the leader's voters holders. So does a new era.

## What it cost

- After a muster, a replica that is cut off from etcd helps to commit nothing if it was a learner, was behind, or has restarted since. If the cell needs it, or it alone has the best log, the cell waits until it has etcd again.
- A leader that has missed a change of the roll, and is cut off from etcd, gives a rebooted node no vote until it has etcd again. If etcd is down and a second node then reboots, the cell waits for etcd.
- After `recover`, no learner gets a vote until etcd has heard of the new era, and the leader has that map.
- A blank node for which a muster had kept a vote counted as a holder, after a doubt or in a new era. That is [fixed](refused-again-after-recover.md#a-second-case).

The first two are [waits-for-a-map](waits-for-a-map.md), and now hold only if no other replica has a later map. No encoding has changed.

## Tests

The first four in the simulator's `old_maps.rs` follow the rows above, and each lost the commit without its rule. The model has the rules `await-a-current-wish`, `promote-on-current-wish` and `list-the-voters`, each with a test that takes it out.
So it has for the cures below: `promote-in-the-era`, `list-the-survivors` and `await-in-a-new-era` against the losses, and `stand-once-listed`, `object-though-electable` and `object-as-leader` against the stops.
To add them found [four more ways](empty-disks-while-regrowing.md).

## Wrong guesses

At first every voter of a muster waited for a later map. Then a cell with one node dead, one rebooted and the third cut off from etcd stopped, and `nor_do_they_elect_one_after_the_doubt_has_ended` failed. Hence the exception.

## Attempts to break it

Its author used the model and new seeds. A second AI model saw the four tests fail without the fix, and found these in the simulator. Each test failed first.

- **A fifth way to the loss,** which is older than the fix. The survivor of a `recover` was cut off from etcd, and promoted a node that its map of the era before named as a holder. etcd then heard of the new era, and forgot its holders.
  `a_leader_whose_map_is_from_before_recover_promotes_nobody`.
- **The fix let a replica lead that could commit nothing,** beside a majority that had etcd. `a_replica_that_may_commit_nothing_leaves_the_lead_to_those_that_may`.
- **The fix stopped a cell, and gave no reason,** if etcd was restored in silence to before a muster, and no node had a later map. All waited for an edition that etcd had lost, and only a leader in office would have told it.
  `a_cell_goes_on_though_every_map_has_gone_back_to_before_its_muster`.

The costs of a second reboot and of a blank newcomer were staged too. Neither cell waited before the fix.
etcd was also stopped 0 to 300 ms after it had granted the muster that followed a power cut. Then one node died and another restarted. All 56 runs went on without etcd.

Of 2,000 new seeds one failed, 767000000478. It is a case of [waits-after-a-wipe](waits-after-a-wipe.md), and fails alike without the fix.

A third AI model staged two cases that the second had only read, and attacked the second's cures. Each of these tests failed without its own cure.

- **A sixth way to the loss.** A survivor had been cut off from etcd since before a `recover`, and so was no holder. A seat moved, and its disk and the newcomer's were emptied unnoticed.
  Now the leader's voters become the holders when etcd hears of a new era. `a_survivor_is_a_holder_though_it_has_had_no_etcd_since_before_recover`.
- **A seventh, round the cure of the fifth.** No leader promoted the learner whose map was of the era before, but a muster did. It did not wait, since it took that muster for the operator's decree.
  Now the muster's floor tells them apart. `a_mustered_learner_helps_to_commit_nothing_though_its_map_is_from_before_recover`.
- **The silent stop had another case.** After that restore, a leader that need not wait kept its follower, which must, from telling etcd.
  Now a leader that is not yet in office tells etcd itself, if its roll is later than its map. `a_leader_that_can_commit_nothing_tells_etcd_of_the_muster_that_it_has_lost`.

The rule against standing for election was only read. No way round it was found: a leader hands over only to a replica that has acknowledged its entries.

A fourth AI model attacked the third's cures, in the simulator.

- **The first brought back a false refusal,** which is listed under the costs. Without that cure the refusal goes and the sixth loss returns, so it stays.
- **The second does not hold up `recover`.** `Founding::by_decree` refuses a survivor whose log reaches into the new era, so a decree's floor is always of an earlier one.
  `recover_needs_no_etcd_the_second_time_either` and `a_voter_that_waits_for_a_map_can_be_the_survivor_of_a_second_recover` pass.
- **The third did no harm to a healthy cell.** A leader whose map is merely old does object, but the planner heeds only an objection to the edition that etcd has now, and no log is ahead of that unless etcd has lost data.
  `a_new_leader_whose_map_is_merely_old_casts_no_doubt_on_etcd` passes, and fails if the planner heeds older ones.
