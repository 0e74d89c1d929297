# `event-lacks-three-bytes`: an event could have only 16,381 bytes

Found by an AI model that tested the system and had not written it.

## How it showed

An event of the documented 16 KiB was `too_large`.

## Cause

It is encoded inside three lists, to check that it can be nested in a reader's reply, and their headers were counted.

## Fix

Its size is checked without them (`events/outbox.rs`). That costs nothing.

## Test

`an_event_may_have_all_of_its_16_kib_and_no_more` failed before the fix.

## Attempts to break it

An AI model that had not written the fix tried. It was tried with 40 events of exactly 16 KiB, under a key of 100 bytes. A reader got all 40. One byte more was `too_large`, and so was a megabyte.
