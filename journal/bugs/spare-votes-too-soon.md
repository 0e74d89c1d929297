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

A voter that is silent counts as missing too (`Steward::must_vouch_first`). One that still answers cannot be struck off for another 2.7 s. The change only delays a promotion.

## What it cost

While a voter is silent, a newcomer gets its vote about 0.4 s later. Moves in a healthy cell are as they were.

## Tests

`a_node_can_stand_in_for_one_that_dies_just_as_a_spare_takes_its_seat`, in `sim/tests/scenarios/stand_ins.rs`, tries 20 timings, and failed before the fix. So did the seed, which is in `failed-seeds.txt`.

## Wrong guesses

The first stagings only varied when the spare caught up, and passed: unless the strike is due when the promotion commits, the old voter is removed first, and the two that are left elect a leader.
