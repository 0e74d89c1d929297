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
