# `cancel` said `true` of a timer that had been rejected

Found by an AI model that tested the system and had not written it.

## How it showed

With accounts tracked, 300 timers ran and were rejected, and a task that cancelled each at the same moment was told that all had been pending.

## Cause

A rejected task cannot take its timer off the account's list, so `$unlist_timer` takes the timer's key for a millisecond. `cancel` said only whether the key existed.

## Fix

By [the table of the runtime's tasks](cancel-stops-events-for-good.md), `cancel` leaves that stand-in to do its work, and says `false`.

## What it cost

Nothing more.

## Tests

`a_timer_that_has_just_been_rejected_is_not_pending` failed before the fix. In the case that first showed it, `cancel` now says `true` of none.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester who had not written the fix reran the case that first showed it, once, on the merged programs: `cancel` said `true` of none of 300 rejected timers. There was no time to try a new way of breaking it.
