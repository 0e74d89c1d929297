# `long-base-voids-a-fresh-pin`: a running restore's cut was deleted after a slow base

**Fixed.** It was found by an AI model that attacked the fixes of backups and of worlds, and had written none of them.

## How it showed

With a short `--keep` and a base that took over ten minutes, a pin that was seconds old was deleted with its layers, and the restore failed.

## Cause

A pin was as old as the first layer after it, and a layer's age counts from when it began. That came with this release's ages, which use no wall clock.

## Fix

A pin is as old as the second moment after it. That one began after the first was stored, and so after the pin was made. The tester proposed to count from when the follower first saw the pin. That lost, since a follower that restarts daily would then keep a dead pin for good.

## What it cost

A dead pin counts for one cut longer.

## Tests

`a_pin_is_not_as_old_as_the_base_that_was_being_made_beside_it`.
