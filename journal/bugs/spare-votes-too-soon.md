# spare-votes-too-soon: a spare that got its vote just before a strike could not stand in

**Fixed.** No answer was wrong, and nothing was lost.

## How it showed

Seed 791651314814 had been put down to [death-and-reboot](death-and-reboot.md) from its message. Its trace shows a gap in that fix. n1 was down, and the spare n4 was taking its seat. n4 got its vote,
25 ms later n1 was struck off the roll, and then the leader died for good. n1 came back from a reboot. Three nodes ran, two of them with every commit, and the cell waited for an operator.

## Cause

A muster relies on a voter only if it vouches for etcd, which a newcomer can do once a leader has counted it for 300 ms. So a cell that is a voter short promotes a learner only when that vouches.
But a dead voter that was still on the roll did not make the cell short, though it could be struck off with the very next entry.

By default a seat is given away only after a minute, long after the strike. So it takes a short wait for that, or a node that dies while its seat is being moved.

## Fix

A newcomer vouches first in a cell with all its voters too (`Steward::must_vouch_first`), since any of them may have just died. The change only delays a promotion.

A newcomer that is out of touch with etcd still gets its vote without vouching, and one that restarts ceases to vouch. Neither can stand in until it does: see [death-and-reboot](death-and-reboot.md#what-is-left).

## What it cost

A newcomer gets its vote up to 0.4 s later in any move, and later still if leaders keep failing. It thus replaces a dead voter later. If the leader dies too in that time, while the first is still on the roll,
the cell waits where it used to go on. With a wait for a spare of under 1.5 s, and the second death within 0.6 s of the spare's copy, 21 runs of 100 waited, against 6 before.

## Tests

`a_node_can_stand_in_for_one_that_dies_just_as_a_spare_takes_its_seat`, in `sim/tests/scenarios/stand_ins.rs`, tries 20 timings, and failed before the fix. So did the seed, which is in `failed-seeds.txt`.
`..._just_as_a_newcomer_takes_its_seat_in_a_drain` failed with the first form of the fix.

## Wrong guesses

The first stagings only varied when the spare caught up, and passed: unless the strike is due when the promotion commits, the old voter is removed first, and the two that are left elect a leader.

The fix at first held only while a voter was silent, since one that answers cannot be struck off for another 2.7 s. But nothing makes the newcomer vouch in that time.

## Attempts to break it

An AI model that did not write it compared random runs in the simulator, with the fix and without.

**The gap remained in a drain,** if a voter died just as the newcomer got its vote, and the leader's heartbeats then missed the newcomer until the strike. Of 243 such runs with three replicas, 58 waited without the fix, 51 with its first form,
and none now. Of 1,000 runs in which the spare lost etcd or restarted just before the strike, 37 still wait, against 65.

**Does a learner still get its vote?** 2,000 runs had 1 to 5 replicas, a death or a drain, and a voter that was dead, cut off, or cut, paused or restarted again and again. etcd was well, flapping, down, wiped, or cut from the newcomer with or without
its knowledge. In three, etcd never heard of the copy, with or without the fix. In one, the newcomer had no vote after 25 s, and used to have it after 1.8 s: the cell's only replica was killed each time that it had run for 160 ms.
In all others it voted, in nine of ten at most 40 ms later than before, and at worst 3.7 s.

**A third AI model found no stall in the last form.** In each of 480 drains with three replicas, one fault struck within 0.6 s of the newcomer's copy. The leader, a follower or the newcomer died, rebooted, crashed, lost its disk, was paused for 6 s or lost etcd for 8 s.
Or etcd was wiped, or all four rebooted. Each cell went on, and each newcomer that lived came to be counted. That test was not kept.
