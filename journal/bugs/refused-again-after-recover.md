# refused-again-after-recover: a reboot just after `recover` stopped the cell again (narrowed)

**[One case is open](#what-is-left).** Nothing is lost in it.

## How it showed

It was staged in the simulator, in an attempt to break the fix of [two-empty-disks](two-empty-disks.md). Two disks of three are lost, and `recover` lets the cell go on from the third. That node reboots before
the other two have any data. The cell said again that "2 of its 3 replicas have empty disks", until `recover` was repeated.

## Cause

The nodes that the operator had given up were still holders in etcd, and a holder with an empty disk counts as a lost one.

## Fix

When the planner sees a leader in a new era, that leader's voters become the only holders. Others that have data then say so again.

## What it cost

If the survivor reboots before etcd has heard of the new era, the cell still refuses.

At first the planner forgot all holders, for fear that an emptied disk might be among the voters. A survivor that was cut off from etcd then stayed unlisted, and [that could hide a loss](holder-by-an-old-map.md#attempts-to-break-it).
A leader now promotes nobody until etcd has heard of its era. A muster still may, so that fear was right.

## A second case

The survivor is cut off from etcd during `recover`. One of the nodes that were given up gets its data, and the other is still blank. The survivor reboots, and the muster keeps a vote for the blank node.
etcd first heard of the era from that group's leader, and so listed all three as holders. If one disk was emptied before the blank node had data, the cell said that two were, though a disk with every commit was left.
That came with 4939d211, which made the voters holders. The end of a doubt [did the same](waits-after-a-wipe.md).

Now a leader's report says which votes are *unfilled*: a muster has kept them, and no replica has ever cast them. The planner makes no holder of those (`holders_by`). Such a node is then a newcomer like any other, and gets a vote only once it is listed.

**Why that is safe.** A leader reports only after its group has committed, and an unfilled vote is no part of any majority. So every commit is on a majority that is listed. The vote can be filled in two ways:

- By a leader, which promotes nobody during a doubt or before etcd has heard of its era, and afterwards only a holder.
- By a later muster. If etcd has granted one since the reporter's edition, the planner lists all voters, as before. If it grants one afterwards, the node waits to be listed.
  It is no longer excused from that for having come as a voter, if that vote was unfilled (`is_sure_holder`).

**The cost** is a new field in a leader's report, which is JSON, and a full stop for the upgrade. An older planner would pass over the field. But an older replica lacks the last rule,
and beside a newer planner that loses a commit. So the wire is 9, and `a_build_of_wire_8_is_refused`.

## What is left

It is the price of [empty-disks-while-regrowing](empty-disks-while-regrowing.md). etcd has not heard of the era, or only from a report that is older than a muster, so it still lists the disks that were given up.
It grants a muster whose outcome the survivor misses. The next muster finds those disks blank, and cannot tell that they did not commit in between. `recover` ends the wait.

A report with no roll would have done the same, and a new leader's first report often has none. So the planner takes a new era only from one that has a roll, about a heartbeat later.

**Expected to fail:** `known_bug_disks_that_were_given_up_are_not_missed_again_after_a_muster_that_came_to_nothing`, in `old_maps.rs`.

## Tests

In the simulator. Each fails without its rule.

- `disks_that_an_operator_has_given_up_are_not_missed_again_when_the_survivor_reboots`
- `a_disk_that_was_given_up_is_not_missed_again_though_a_muster_has_kept_a_vote_for_it`
- `a_node_whose_vote_was_unfilled_when_a_doubt_ended_comes_to_no_muster_as_a_sure_holder`, which loses a commit without the last rule. The model cannot show that one: it has no learner on a node that has a vote.

The planner has tests of a report that is older than a muster, and of one with no roll. The model has the rule `skip-the-unfilled`, and finds the false refusal without it.

## Attempts to break it

**Joining two maps broke it,** as was found by reading. After etcd had [gone back](forked-map.md) to before the `recover`, the join put together the holders and the rolls of both maps, whatever their eras. So the disks that had been given up
were missed again, and their nodes waited for.

Now the seats and the holders are those of the higher era. The other map's nodes are left off the roll only if it is from before any `recover`. That is as safe as putting the later map back into an empty etcd: the roll is doubted,
so a muster hears every node that the best log names. If both maps have been through a `recover`, the higher era [need not be the later](same-era-twice.md). Then both rolls count, and the cell may need the command again.

`what_an_operator_has_given_up_does_not_come_back_with_a_map_of_an_earlier_era` failed before. It tests the join alone: the simulator does not join maps.

**Making the voters holders broke it,** as is [told above](#a-second-case). A `recover` that names no node, and so has the two blank ones among its survivors, did not: only the one that got data was listed.

**Mixed builds broke the second fix,** while the wire was still 8. With the fourth node alone made to behave as in 8199f8d, `a_node_whose_vote_was_unfilled_when_a_doubt_ended_comes_to_no_muster_as_a_sure_holder` lost its commit.
With wire 9, each build refused to join the other, and went on from its folders under load (`stage.py older_wire`, seeds 99105 and 99106).
By reading, to go back by a full stop has the same gap, for a node with an unfilled vote that has had no etcd since before it was dropped.

The random faults of [waits-for-a-map](waits-for-a-map.md#attempts-to-break-it) also began from an unfilled vote and from `recover`. Stale reports, and the rule that an era needs a roll, were otherwise only read.

## The argument, checked

It was checked by an AI model that had not written the argument. **It holds for today's grants, and is no proof that nothing could.** Once etcd has granted a muster while it lists the disks that were given up, they may have committed and been emptied again.
But a petition could name its era and survivors, so that etcd hears of `recover` no later than it grants. That might also spare [a survivor that reboots within seconds](reboot-after-recover.md#what-it-cost). It has been neither modelled nor tried.

`status` advised only "put their data back", though that data had been given up. It now names `recover` too.
`a_second_recover_loses_nothing_when_the_survivor_has_missed_a_muster` takes that step on real processes. The test itself writes the missed grant into etcd.
