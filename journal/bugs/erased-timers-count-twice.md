# `erased-timers-count-twice`: a task that fitted its limit was too large once a player had been erased

Found by an AI model that tested the system and had not written it.

## How it showed

A task that cancels 600 timers of a player was rejected as `too_large`, once that player had been erased. A spared timer that schedules 600 tasks was put off until the erasure had ended.

## Cause

A spared timer [has a tag](widened-erasure-keeps-timers.md) until the erasure ends. A task looked for the tag of each timer that it set or cancelled, and that counted among its 1,024 objects, even if it was absent.

## Fix

A tag counts as one object with its timer (`tag_beside` in `api/src/accounts/disowned.rs`). There is at most one for each, so a task's objects are still bounded.

That alone was our first fix. On three nodes, a task then took 36 s to cancel 900 timers, and 0.3 s if nobody had been erased: it waited for each absent tag in turn. So a task that cancels a spared timer now leaves the tag for the erasure to delete. Only a task that has a tag itself deletes it at once, since it may set and cancel timers for as long as the erasure waits for readers.

The author of the fix found a sibling by reading. A spared timer that cancelled itself lost its tag at once, so what it set next had none, and a later `cancel_on_erase` missed that. It now stays listed until its task ends.

## What it cost

While its erasure lasts, a spared timer may touch up to 2,048 objects, and has to fetch the tag of each timer that it sets or cancels. The tags of timers that others cancel stay until the erasure ends.

## Test

In the kit's `spared.rs`: `a_task_cancels_as_many_timers_of_an_account_during_its_erasure_and_after_it_as_before`, `a_spared_timer_sets_as_many_others_as_before_and_a_later_build_finds_them_all` and `a_later_build_finds_what_a_spared_timer_has_set_after_it_cancelled_itself`. All three failed before the fix. `a_spared_timer_that_keeps_setting_and_cancelling_another_piles_nothing_up` is for the tags that are left. The case that first showed it now passes, with 900 timers on three nodes in 0.1 s.

## Attempts to break it

An AI model that had not written the fix had a spared timer schedule 600 tasks during an erasure, and all ran. Four chains of timers that cancel themselves and set others were spared, and a later build's `cancel_on_erase` stopped all four. On three nodes, a task cancelled 950 timers of an erased player, but took 35 s where it takes 0.5 s without the erasure, in an unoptimised build on a busy machine. A client that resumed after each 12 s of waiting had no answer after 90 s.

An AI model that had not written the fix read its last form, and ran three earlier cases again. A task cancelled an erased player's 900 timers on three nodes in under 0.1 s, and a spared timer set its 600 tasks. When a build that cancels more rolled in by kills during 30 erasures, all 208 spared timers remained, and no tag or account's name was left in a backup.
