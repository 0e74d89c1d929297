# late-found-bars-a-second-muster: late word of one muster made the next impossible

## How it showed

In the simulator, in an attempt to break [found-comes-late](found-comes-late.md), whose fix had caused it. A cut held the caller's packets to one node for over three seconds. The cell then waited for the dead node, where it used to go on. Nothing was lost.

## Cause

That node alone had the best log, and its pledge had lapsed. A muster goes by the best log's membership, in which the stand-in had no vote, so a second one was called, and the others ended their identities for it.
The node then took up the first founding, and refused the summons behind it. The first group had lost its majority. The best log now named the stand-in as a voter, for which it cannot vouch, so no third muster could follow.

## Fix

A replica with the best log takes up a late founding only if it hears that another best log has that membership already (`Recovery::take_lapsed`). Then its doing so bars nothing more. Otherwise it ignores the word, as it used to, and joins the second muster.
This only withholds a step.

## What it cost

Such a replica may need one more hello, and one more copy of the word. If it has the only best log and the second muster fails for want of a voucher, the cell waits, as it did before found-comes-late was fixed.

## Tests

`a_stand_in_with_the_best_log_does_not_leave_a_second_muster_for_a_late_founding` and `nor_does_the_only_one_of_five_replicas_that_has_the_best_log` passed before the fix of found-comes-late, failed with it, and pass now.

## Attempts to break it

None did. Its author ran the random tests of found-comes-late. Another AI model then held back `Found` in the simulator, with three and five replicas, various stand-ins and best logs,
and in musters after `recover`, which name an [anchor](empty-disks-while-regrowing.md). Other packets of the muster were held or lost at random. That test was not kept.

- **Lost commits.** 1,588 runs added restarts, reboots, cuts, losses of etcd, and one old or empty disk. 1,561 went on, and passed the check of their history. The other 27 were after `recover`, and refused to start because of empty disks.
- **Stalls.** In 1,413 runs the dead stayed dead, and each was also made on 8199f8dd, from before found-comes-late was fixed. None stalled only now. 551 stalled only then, and 168 in both.
  Of those, 133 had lost a node just after the muster of a recovered cell, and 35 had a restart or a loss of etcd besides.
- **Without this fix,** 18 of 300 such runs stalled that go on both with it and on 8199f8dd. Three went on that stall in both of those.

Nothing was aimed at listings, or at votes that a muster keeps for a blank node, though the runs after `recover` had blank nodes.
