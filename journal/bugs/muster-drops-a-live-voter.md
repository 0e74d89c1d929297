# muster-drops-a-live-voter: a power cut during a drain left the cell on two voters

## How it showed

A review of fc20509 found it in the simulator. n3 is being drained, and its successor has no data yet. All lose power, and come back. The healthy n3 was dismissed and erased at once.
When n2 died half a minute later, the cell waited for an operator.

## Cause

The muster made a vacant vote for the newcomer, so there were four voters for three seats. The leader then removed the one that the layout did not want, which was the one with the data.

## Fix

An empty disk never makes a voter too many (`choose_voters`). If some must be left out, newcomers go before those that were voters. The newcomer joins as a learner, as it would have without the muster.

## What it cost

Nothing.

## Tests

- `a_muster_during_a_drain_keeps_the_old_voter_until_the_newcomer_has_data` (simulator) is the case that first showed it. It failed before the fix.
- `a_newcomer_with_no_data_takes_no_voters_place` (`cell`).

## Attempts to break it

The review's own simulator test passes unchanged, and the unit test fails with the rule taken out. Musters during drains were among the random runs in [two-voters](two-voters.md). Nothing was found.
