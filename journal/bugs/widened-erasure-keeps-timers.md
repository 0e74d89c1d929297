# `widened-erasure-keeps-timers`: a release added `cancel_on_erase` during an erasure, and the timer ran

Found by an AI model that tested the system and had not written it.

## How it showed

An older build began an erasure, which waited for readers. A build with `cancel_on_erase` took over and ran `on_erase`. The timer stayed in a later backup, and then ran and made the player's object again.

The same tester saw a sibling by reading: an erasure missed a call that a build without tracking had tried again.

## Cause

The erasure [started over](erasure-skips-on-erase.md), but it had taken each timer off the account's list as it disowned it.

A call gets a new timer at each step, and a build without tracking listed none.

## Fix

A disowned timer goes on a second list until the erasure ends, and has a tag that leads back to that (`api/src/accounts/disowned.rs`). What it schedules is listed and tagged likewise. When the terms name more tasks, the erasure goes through that list again.

In any build, a call's new timer takes the place of its last on either list. So does the task that answers it.

To leave the timers on the first list was the first guess. It would miss a call, and a task that schedules itself, since those have new timers within seconds.

## What it cost

An erasure writes a tag for each timer that it spares, and deletes it at the end. A task of an erased caller looks for its tag. In a game without tracking, each step of a player's call looks for the account's list.

A timer that has been missed no longer names its account, so cancel it by hand. `track-ids` lists a call again.

## Test

`an_erasure_cancels_the_timers_and_calls_that_a_build_names_which_comes_while_it_waits_for_readers` and `an_erasure_finds_a_call_that_a_build_without_tracking_has_tried_again`. Both failed without the fix. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix twice erased 30 accounts on three real nodes, with periodic timers, tasks that schedule themselves and failing calls, while a build with `cancel_on_erase` came in by kills. No name or tag was left in a backup, and all 208 spared timers and 30 spared chains went on. It found that a timer's tag counts among a task's objects even where there is none: a task that cancels 600 timers of an erased player was rejected as `too_large` in 3 of 3 runs, and committed on 298533c1. A spared timer that schedules 600 tasks was put off until the erasure had ended.
