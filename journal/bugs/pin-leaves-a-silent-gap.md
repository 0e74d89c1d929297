# `pin-leaves-a-silent-gap`: beside a pinned cut, a deleted time gave an older state

**Fixed in part.** It was found by an AI model that attacked the fixes of backups and of worlds, and had written none of them.

## How it showed

A killed restore's pin kept its cut while later ones were deleted. `--at` with the time of a deleted cut gave the pinned one, and `history` left out the changes in between.

## Cause

A cut knows only when the one before it began, so only the last part of a gap was refused. `history` did not look for gaps.

## Fix

The cut before a gap stands for its own time only. `history` begins after a gap, and refuses a `--since` that would span one.

## What it cost

If a single cut is lost, the seconds before it are refused too.

## What is left

A gap that ends in a base which was taken from the world looks like a time when nothing followed. It still gives the cut before it, under that cut's true time. A second attack showed that with real processes. The cure is for a base to note the moment before it. The test is `known_bug_a_gap_that_ends_in_a_base_from_the_world_is_refused`.

## Tests

`the_cut_that_stays_before_a_gap_stands_for_its_own_time_only`.
