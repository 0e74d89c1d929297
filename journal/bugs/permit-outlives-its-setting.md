# `permit-outlives-its-setting`: a watcher kept a right that a new setting had withdrawn

Found by an AI model that tested the system and had not written it.

## How it showed

A rule held a list of game masters from the environment. A rolling restart took Eve off it. She began a watch meanwhile, and was still shown secrets once every node had the new list. Where a setting chose the view, red was shown blue's.

## Cause

A permit held wherever the build and the views' names and lines agreed. What a closure holds, or reads from a static, is in none of those.

## Fix

A permit holds only in the process that gave it: each draws its views' ids by chance. The node that shows an object thus always judges its watchers. Nothing compares builds, names or lines any more, which replaces the fixes of [reordered-views-change-places](reordered-views-change-places.md) and [looped-views-change-places](looped-views-change-places.md).
A renewal goes straight to the cell that last judged the watch, so it needs no new subscription.

## What it cost

A new watch whose session and object are on different nodes takes a second ask and a second subscription, and its first value may come a tick later. When an object moves to another node, or its cell's leader does, each watcher is judged again. None of this was timed.
It also brought [roaming-object-starves-its-watcher](roaming-object-starves-its-watcher.md). The simulator gives each life of each node its own ids, so it takes this path too.

## Test

`a_permit_is_not_good_where_the_same_program_has_another_setting`. With the old ids put back it fails: the other team's view is shown.

`a_permit_is_good_only_in_the_build_that_gave_it_though_all_names_are_the_same` demanded that a second process of one build honour a permit, which was the bug. It now demands that of the process that gave it.
An AI model that had not written that change checked it, and found it as strict: the value and the refusal that it demands are the same, and the case that it lost is demanded the other way round by the test above.

## Attempts to break it

An AI model that had not written the fix kept 144 watches with four kinds of rule on five nodes, through 10 kills and stops and about 10,000 moves of subscriptions. None of 63,000 values went back or came twice, every watch ended on the last state, and the longest silence was 1.84 s. With 6,000 watches whose rule reads one hot object, all got a first value, but in one pair of runs on a busy machine the longest silence was 1.16 s, against 0.43 s on ffc20696. It did not try spaces, or rerun the case with a changed setting.
