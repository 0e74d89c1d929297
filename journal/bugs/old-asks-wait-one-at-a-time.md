# `old-asks-wait-one-at-a-time`: in a cell that stayed full, a watch was never shown anything

**Fixed.** The simulator found it, when other changes sent the seed `reshaping-backups+moves+watchers/73250633` another way.

## How it showed

A cell had two places, and about fifty connections kept renewing watches. Some asks were answered only after 20 s, when the lease that they asked for had already ended. No value was wrong.

## Cause

A full cell kept only the oldest ask that it had refused for its next free place. Old asks come back together, about once a second, so most were forgotten again, and young ones took nine places in ten.

## Fix

The cell keeps up to 1,024 refused asks that are over a second old, and takes them oldest first.

## What it cost

Nothing that we know of.

## Tests

The seed, in `every_seed_that_ever_failed_passes`, and `old_asks_that_are_refused_together_each_get_one_turn_and_the_oldest_first`. The seed was seen to fail on a build that lacked other changes too.
