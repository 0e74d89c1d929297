# `old-asks-wait-one-at-a-time`: in a cell that stayed full, a watch was never shown anything

**Fixed.** The simulator found it, when other changes sent the seed `reshaping-backups+moves+watchers/73250633` another way.

## How it showed

A cell had two places, and about fifty connections kept renewing watches. Some asks were answered only after 20 s, when the lease that they asked for had already ended. No value was wrong.

## Cause

Every ask needed a copy of one object, which a tiny cache dropped as soon as it had been used. Since [`copies-sent-again-and-again`](copies-sent-again-and-again.md), the next want was ignored, because the last copy was not yet acknowledged. So each waited 100 ms for its repeat, and a cell answered about fifteen asks a second.

Also, a full cell kept only the oldest ask that it had refused for its next free place. Old asks come back together, about once a second, so most were forgotten again, and young ones took nine places in ten.

## Fix

A want that is no repeat is answered, unless the object is known to be over 16 KiB. The cell also keeps up to 1,024 refused asks that are over a second old, and takes them oldest first. We tried that alone at first, and the seed still failed.

## What it cost

A copy may be sent twice, if an older job asks for it while it is on its way.

## Tests

The seed, in `every_seed_that_ever_failed_passes`, and `old_asks_that_are_refused_together_each_get_one_turn_and_the_oldest_first`.

## Attempts to break it

An AI model that had not written the fix tried. It had 100 watching sessions and 100 playing ones use cells with two places and caches of 64 KiB, through 14 kills, pauses and resets. The cells refused over 20,000 requests, 16,567 tasks committed, and the checker found nothing wrong with 223,997 watched values. It did not measure how long an ask waited.
