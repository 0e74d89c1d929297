# An older build finished an erasure without `on_erase`

Found by an AI model that tested the system and had not written it.

## How it showed

A release added `on_erase`. Its first node began 100 erasures, and was killed. 14 or 15 ended with the player's object left.

## Cause

Each step went by the build that ran it, and a missing `on_erase` counted as finished. The same held for `cancel_on_erase`, the wait for readers, topics and spaces.

## Fix

The account stores the erasure's terms. Each build that runs a step, or asks for the erasure again, adds its own, and if that widens them the erasure starts over. It never does so once it has reached `on_erase`.
Any build can carry out stored terms, but for `on_erase` and tracking. Without those, or without a topic whose readers it has long to wait for, the erasure is stuck as `outdated`.

## What it cost

A release that removes `on_erase` must keep an empty one until erasures have ended. A shorter `erase_events_after` holds only for later erasures.

## Tests

These failed before the fix: `an_erasure_waits_for_a_build_that_has_the_on_erase_with_which_it_began`, `an_erasure_cancels_the_timers_that_the_build_which_began_it_names` and
`an_erasure_waits_for_readers_as_long_as_the_build_which_began_it_would`. In the case that first showed it, none of 100 is now left, also when the older build tracks no accounts.

## Attempts to break it

An AI model that had not written the fix began 151 erasures on three nodes, killed each node to go back to a build without `on_erase` and `cancel_on_erase`, and then went forward again. 72 erasures waited under the older build. In the end `on_erase` had run exactly 151 times, and a backup had none of the names. The other direction broke: if a build that adds `cancel_on_erase` takes over an erasure that has already disowned a timer, that timer still runs, in three runs of three (`widened-erasure-keeps-timers`).
