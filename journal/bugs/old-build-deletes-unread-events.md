# During a rollout, the older build deleted a new reader's events

Found by an AI model that tested the system and had not written it.

## How it showed

A rolling restart added the reader `fraud`. A node of the older build led for some seconds, and about 400 of 4,000 events after `fraud`'s cursors were deleted.

## Cause

A read deleted what the readers of the build that ran it had passed.

## Fix

A reader's first read enrols it in all 16 parts. A part keeps events for its enrolled readers and for those that the build lists. Any build serves an enrolled reader, and one that lacks the topic deletes nothing.

A build cannot tell a reader that has been removed from one that a newer build has added: builds have no order. So a game says `.retire_reader`, and a node warns once of a reader that is neither listed nor retired.
Counting every stored cursor would have been simpler. But readers that were removed in format 7 have left cursors, which would then have kept events for ever.

## What it cost

Removing a reader that has read takes one more line. A reader's first read, also its first after the upgrade, needs the cells of all 16 parts.

## Tests

`a_build_that_lacks_a_reader_keeps_its_events_from_its_first_read_of_any_part` and `a_build_that_lacks_a_topic_serves_its_readers_and_deletes_nothing` failed before the fix.
`a_reader_that_was_removed_in_format_7_keeps_no_events_by_its_cursor` reads bytes that were stored before it. In the case that first showed it, none of 4,275 events is now missed.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester who had not written the fix reran the case that first showed it, once, on the merged programs: the old reader got all 4,311 events, and the new one had no gap. There was no time to try a new way of breaking it.
