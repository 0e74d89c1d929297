# `erased-timers-count-twice`: a task that fitted its limit was too large once a player had been erased

Found by an AI model that tested the system and had not written it.

## How it showed

A task that cancels 600 timers of a player was rejected as `too_large`, once that player had been erased. A spared timer that schedules 600 tasks was put off until the erasure had ended.

## Cause

A spared timer [has a tag](widened-erasure-keeps-timers.md) until the erasure ends. A task looked for the tag of each timer that it set or cancelled, and that counted among its 1,024 objects, even if it was absent.

## Fix

A tag counts as one object with its timer (`tag_beside` in `api/src/accounts/disowned.rs`). There is at most one for each, so a task's objects are still bounded.

To leave a cancelled timer's tag until the erasure ends was considered, and not built. An erasure may wait for readers without end, and a task that keeps setting and cancelling a timer would pile tags up.

The author of the fix found a sibling by reading. A spared timer that cancelled itself lost its tag at once, so what it set next had none, and a later `cancel_on_erase` missed that. It now stays listed until its task ends.

## What it cost

Such a task may touch up to 2,048 objects, and still has to fetch each tag.

## Test

In the kit's `spared.rs`: `a_task_cancels_as_many_timers_of_an_account_during_its_erasure_and_after_it_as_before`, `a_spared_timer_sets_as_many_others_as_before_and_a_later_build_finds_them_all` and `a_later_build_finds_what_a_spared_timer_has_set_after_it_cancelled_itself`. All three failed before the fix.
