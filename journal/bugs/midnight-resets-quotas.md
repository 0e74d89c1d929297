# Two clocks astride midnight kept resetting a day's quotas

Found by an AI model that tested the system and had not written it, by reading. The fix's author reproduced it.

## How it showed

Only in a unit test. An account that had used up the new day's ids was let in by a clock that was still in the day before.

## Cause

A count began afresh whenever the clock's day differed from the stored one, in either direction.

## Fix

A clock that is one day behind the count goes on with it. One that is further behind still begins afresh, so a clock that was once far ahead blocks nobody for long.

## What it cost

Nothing.

## Tests

`a_clock_that_has_yet_to_reach_midnight_does_not_start_the_count_again` fails with the fix taken out.

An AI model that tested the system and had not written it had already shown this on real processes, with 150 ids on a quota of 10.

## Attempts to break it

An AI model that had not written the fix ran three nodes whose clocks were astride midnight, with a quota of 10 ids a day, and broke it. A timer that is set and fires on the later clock leaves the account's usage empty, which deletes it and its day, so the earlier clock counts afresh. 100 of 150 ids committed in three runs of three, and 10 without the timers. That was reported as `timer-resets-yesterdays-quota`.
