# `pin-leaves-a-silent-gap`: beside a pinned cut, a deleted time gave an older state

It was found by an AI model that attacked the fixes of backups and of worlds, and had written none of them.

## How it showed

A killed restore's pin kept its cut while later ones were deleted. `--at` with the time of a deleted cut gave the pinned one, and `history` left out the changes in between.

## Cause

A cut knows only when the one before it began, so only the last part of a gap was refused. `history` did not look for gaps.

## Fix

The cut before a gap stands for its own time only. `history` begins after a gap, and refuses a `--since` that would span one.

## What it cost

If a single cut is lost, the seconds before it are refused too.

## A gap that ends in a base from the world

The first fix left this. Such a gap looked like a time when nothing followed the world, so it still gave the cut before it. A second attack showed that with real processes.

A base that is copied from the world now notes the number of the folder's last moment. If that one has gone, and so has any after it, there is a gap. It goes by numbers, so no clock has a part in it.
The follower lists the folder for that. Its own memory would miss a manifest that the store took and did not confirm.

That costs one listing for each such base. A base of 0.4 has no note, and its manifest cannot get one, since its cuts name its checksum. So a gap that ends in one stays unseen, until `--keep` has passed under this release.

## Tests

`the_cut_that_stays_before_a_gap_stands_for_its_own_time_only`. `a_gap_that_ends_in_a_base_from_the_world_is_refused` was the expected failure.
`the_time_of_a_deleted_cut_is_refused_though_the_next_that_stays_begins_another_chain` has two real followers.
