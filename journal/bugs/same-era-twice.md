# same-era-twice: after a second `recover`, a returning node undid tasks that were acknowledged since

Fixed. Where nothing shows which of two recoveries was the later, both stop and keep their data.

## How it showed

In a review of fc20509, n2 and n3 were lost, and `recover` went on from n1. Then n1 died, n2's disk came back, and `recover` went on from that. When n1 returned it was not erased.
It led its cell again with its own log, and what had been acknowledged after the second recovery was gone. With tasks that cross cells, it panicked.

## Cause

`recover` counted on from the survivors' era, and n2 knew nothing of the first recovery. So both chose era 1, and Raft took two logs with the same terms for one.

## Fix

The new era is now above all that two witnesses know.

- **The map.** The planner notes the latest era in which each cell has had a leader. `recover` waits for that before it releases a cell, for three seconds at most, and goes above it the next time.
- **The clock,** for when etcd was down or has lost its data. An era is at least the number of seconds since 2025, by the machine on which the command runs.

That left a case. With etcd down during either recovery, and a second clock that read no later than the first, the first survivor still won, and the second erased itself. So a higher era is no longer taken for a later one.

- **An era has an origin,** which travels in the cell's membership: the eras that the map or a survivor knew of, and the boot id and uptime of the machine on which the command ran.
- **A replica that has been through a recovery is erased only on proof.** When it hears of a higher era it stops, and asks. The other side says that it was given up only if its origin names that era, or has a later reading
  of the same boot's uptime. Otherwise it stops too, and both tell the operator what to do. Since [unasked-node-erased](unasked-node-erased.md), one that has been through none asks too.
- **The stop reaches both sides whole.** A replica that has been through a recovery names its era to the cell's other nodes once in each election timeout, and one that has stopped has the others of its era stop.
  A leader also stops for the hello of a replica of a higher era. See [below](#attempts-to-break-it).
- **Two recoveries never choose one era.** It ends in the lowest survivor's id.
- **A cell takes no mail from an era that `recover` has not named to it.** We had not foreseen this one. In the first form of the fix, cells of the lower side logged mail from the higher in the moment before they stopped, and then refused each other's for good.

## What it cost

The map has `era` and `past_eras` for each cell, and a membership has its origin. After a recovery a cell's term has 18 digits, which a float rounds, as in the metric `term`. A term has 24 bits to count an era's elections.
Without etcd, `recover` takes three seconds longer. Two recoveries that share no etcd and were run on different machines now need an operator when they meet, even if both clocks were right.
A cell that has been recovered sends a few bytes between each two of its nodes in every election timeout, for good. There is one more message on the wire.
An era from a survivor whose id is above 2,046 may be six days ahead of the clock. Without etcd, a second recovery in that time may then need an operator, even on one machine.

## What is left

Until the two sides hear of each other, each serves its own players, as a lost majority that is still running does. `docs/operate/backup.md` has always said so, and tells the operator to switch the lost nodes off.
Nothing can prevent it: to a survivor, a side that it does not hear looks just like the dead nodes that it was ordered to do without.
The stop is kept in memory, so the same holds after a restart, until they meet again. To be restarted and hear no rival is also how a side learns that the operator has chosen it.
A stop that was kept on disk would need an order of its own to lift it. That could be built, but would not close the first gap.
`a_rival_that_is_restarted_serves_only_until_it_hears_of_the_other_again` stages this.
The README's limits say so too.

## Tests

- `a_second_recovery_outranks_a_first_of_which_its_survivor_knows_nothing`, in the simulator, whose tools have no clock, so that only the map helps.
- `two_recoveries_that_share_neither_etcd_nor_a_clock_both_stop_and_keep_their_data` is the same with etcd down, in both orders. It then does what the message says, and finds the second's task. It replaces the expected failure
  `a_second_recovery_outranks_a_first_with_neither_etcd_nor_a_clock`, which asked for the later recovery to win where nothing can say which that is. It was seen to fail without the rule about mail.
- `only_readings_of_one_clock_say_which_era_is_the_later` (`cell`).
- `the_survivor_of_an_earlier_recovery_is_erased_after_a_second_even_without_etcd`, on real processes, where only the clock helps. With fc20509's binary it fails, and nodes panic.
- The review's two tests were run again, and passed.

## Attempts to break it

One survivor was recovered without etcd, and the two lost nodes returned. Then etcd did, and a fourth node joined under checked payments, so that cells with terms of 18 digits traded slots with cells in term 2.
A backup was taken and restored, and a node killed. Nothing went wrong, and `status` printed the terms in full. No minted key has a term in it, and neither the console nor a client reads one.

**A second attempt broke it in three ways.** Random runs in the simulator made two recoveries, with etcd up or down, let either side gain two nodes, and had them meet under lost packets, crashes and reboots.
The later side was never erased. But in 27 of 200 runs a side still had a leader 40 s after they could reach each other, and in 21 of those it was the earlier, which lacked an acknowledged task.

| what went wrong | its test, which failed before the cure |
|---|---|
| Only the replica that was asked stopped. In a side with three, the other two elected a leader and served on, and `status` took the stopped one for cut off | `a_recovery_that_has_gained_replicas_stops_them_all_when_it_meets_a_rival` |
| The sides share no member, so they met only by the news of an election. If that was lost, both led for good | `rivals_that_missed_each_others_elections_still_meet` |
| A side that had rebooted and waited for etcd did not know that it was released, so it never said so | `a_leader_stops_for_a_rival_that_has_rebooted_and_waits_for_etcd` |

With the cures, 1,606 such runs had no leader on the earlier side and no loss on the later. They were not repeated on real processes, but the independent check's `rivals` stages one such meeting there, and has passed.

A term that outgrows its 24 bits begins an era, so the cell is held, says so, and goes on after `recover`, with nothing lost. `a_cell_whose_term_runs_over_into_an_era_says_so_and_loses_nothing_by_recover` stages that, by setting the term on the disks.
It takes 16 million elections that each passed a pre-vote, or two months of nothing else, so it was left. The rest was only read.
No way was found for a cell to miss the note of a second recovery, since none is released before all cells have it, and a cell that is born later knows no era and takes any.

**A third attempt staged two suspicions, and both were true.**

- After three recoveries from three nodes, the first and the third stopped each other though etcd had been up, because the map kept only the latest era. It now keeps the earlier ones too (`past_eras`).
  `a_third_recovery_outranks_the_first_if_etcd_has_seen_them_all` failed before.
- A lost majority led on beside a survivor that had rebooted and waited for etcd. That is [survivor-forgets-release](survivor-forgets-release.md).

It also looked for a false rivalry after a single recovery, in the random runs that that page describes. There was none.

**A fourth attempt was on real processes,** with three nodes. All of these ended with the right tasks, and passed an audit of payments.

- Three recoveries from three nodes, with etcd up and a power cut after each. The first two survivors returned 8 s before the third.
- Two recoveries without etcd, the second with another boot id. Both sides stopped. The *lower* era was then chosen, and outlived a power cut.
- A recovery from a majority under load, a power cut, a fourth node, a backup, and another power cut.

It also cured what this page had listed as left: an era had only eight bits of its survivor's id, so ids 1 and 257 could choose one. `no_two_survivors_choose_one_era_and_each_goes_above_what_it_knows` failed before.

**That cure was then read by another AI model.** Eras of 06d371e count time on the same scale, so a new one still goes above them. One of each kind can be equal only if the ids agree in their low eight bits, as before.
Two recoveries without etcd that are less than eight seconds apart now get their eras in the order of the survivors' ids. If that is the wrong one, both sides stop and keep their data. The test on real processes was run again, and passed.
