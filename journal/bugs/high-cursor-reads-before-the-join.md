# In a restored world, a forged cursor opened a channel's past

Found by an AI model that tested the system and had not written it. The fix of [restore-mutes-listeners](restore-mutes-listeners.md) caused it, so no release had it.

## How it showed

Eve joined a channel, and listened with a cursor of 2^53 - 1. She got all ten messages from before her join.

## Cause

A cursor that is far too high is taken back to the world's start. That came after the check of cursors against memberships, which refuses only those that are too low.

## Fix

It is taken back no further than the start of the membership.

## What it cost

Nothing.

## Tests

`a_cursor_that_is_far_too_high_opens_no_past_in_a_restored_world` failed before the fix.

## Attempts to break it

An AI model that had not written the fix tried. It held against 140 pairs of cursors, from 0 to 2^64 - 1, for seven accounts that had joined, left or rejoined around two restores. So it did against 80 more in recovered worlds, before and after a leave. No message came from outside a membership.
