# `timer-resets-yesterdays-quota`: a timer at midnight began a day's quota afresh

Found by an AI model that tested the system and had not written it, in the fix of [midnight-resets-quotas](midnight-resets-quotas.md).

## How it showed

With two clocks astride midnight, 100 of 150 ids committed on a quota of 10.

## Cause

A timer that ended by the later clock turned the account's day. All counts were then 0, so their object was deleted, and the day with it. The earlier clock counted from nothing again, as often as a timer ran.

## Fix

Yesterday's counts stay until today has one, or until they are two days old.

The first fix had looked only at the stored day, and not at when nothing is stored.

## What it cost

A small object may stay a day longer, or until the account's next timer or id.

## Test

`a_timer_that_ends_after_midnight_does_not_start_the_count_again_for_a_clock_that_is_before_it` failed before the fix.

## Attempts to break it

An AI model that had not written the fix reran the first case, in which 10 of 150 ids now commit on a quota of 10. Nine accounts then sent 200 ids and timers each, at random, to clocks astride midnight. None got more than the 20 ids of two days.
