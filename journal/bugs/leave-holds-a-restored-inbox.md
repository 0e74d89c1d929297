# In a restored world, a leave held up the inbox

Found by an AI model that tested the system and had not written it. The fix of [restore-mutes-listeners](restore-mutes-listeners.md) caused it, so no release had it.

## How it showed

Ann was taken out of a channel in which nothing had been said. She got neither the `left` nor her next direct message until another came, and then a `gap` with `missed` 1.8e15.

## Cause

A gateway took a channel that had never had a message for one that does not exist, and waited to hear that again. No such news came. It then counted every number up to the leave as missed, the skip included.

## Fix

A channel is missing if its object is. The count for a deleted channel leaves out the skip.

## What it cost

A deleted channel's skips go with it, so its messages from before a skip cannot be counted. Such a `gap` has those after it, and at least 1.

## Tests

`a_leave_of_a_silent_channel_holds_nothing_up_in_a_restored_world` and `what_went_with_a_deleted_channel_is_counted_without_the_numbers_that_a_restore_skipped` failed before the fix.

## Attempts to break it

An AI model that had not written the fix tried. It held up no inbox in 36 cases: channels with and without messages on each side of a skip, which were kept, deleted or made again, after two recoveries and a restore. But in all 12 in which the channel had been deleted and made again, `missed` still counted the skip, up to 1.8e15. After a recovery that is new, since the build before counted 3 of 3 rightly.
