# `clock-forgets-ids`: putting a clock right made ids expire

Found by an AI model that tested the system and had not written it.

## How it showed

Ids were kept for an hour. A task committed while the clock was two hours slow. The clock was put right, and a retry 5 s later committed again.

## Cause

An id's age was the difference of two readings of wall clocks. Its period was that of whichever build ran the expiry, so an old node also deleted ids early after a release had lengthened it.

## Fix

[`jumps-forget-ids`](jumps-forget-ids.md) has since changed what a tick counts.

Each account has a clock of its own, which a timer ticks 32 times a period (`accounts/id_clock.rs`). A tick counts for its own length at most, however far the machine's clock has moved.
An id is kept for 35 whole ticks. So three jumps of any size take nothing from its period, and each further one within that period takes a thirty-second at most.
Each id is listed with the period of the build that committed it, and is kept for that or for the running build's, whichever is longer.

We did not build two other ways. A monotonic clock ends with its process, while a period may be a month and a timer may move. One clock for the whole world would make every account's expiry depend on one cell.

## What it cost

- An account that has ids runs 32 small tasks a period, where it ran eight at most.
- An outage cannot be told from a jump, so it counts as one tick, and ids outlive it.
- The dates in the old lists prove nothing, so an id from before the upgrade starts its period again, once.

## Tests

`an_id_holds_for_its_whole_period_though_the_clock_is_put_forward_three_times` and `an_id_holds_for_the_longer_of_its_own_period_and_that_of_the_build_which_runs_the_expiry`, in `crates/unzoned/tests/kit/ids.rs`, failed before the fix. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix reports this. Where it found a fault, the mending of that has had no such attempt.

With right clocks, ids with a period of 32 s held for 36 to 37 s through a killed node, and 1,630 ids from 298533c1 held through the upgrade. But the tester broke the fix with one clock that was steadily slow. An account that sent ids to two nodes in turn gained a timer at each change, and each timer ticked its clock, so a retry committed again after about a nineteenth of the period. That showed in 7 runs of 7, and in neither of two with right clocks or two on 298533c1. It was reported as `skewed-clock-forgets-ids`.
