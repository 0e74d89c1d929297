# Events that all readers had passed were kept

Found by an AI model that tested the system and had not written it.

## How it showed

A reader that had stopped was removed. The other had read all 10,000 events, and read once more. 9,744 stayed.

## Cause

Each read deleted one page, and nothing else deleted.

## Fix

A part stores the number up to which its events are spent, and gives nobody those. A read that cannot delete them all sets the timer `$trim_events`, whose arguments are the numbers, so every build deletes the same.

## What it cost

One more built-in task, only after a backlog.

## Tests

`all_that_only_a_removed_reader_had_not_passed_is_deleted_after_one_more_read` failed before the fix, and looks at what is stored. In the case that first showed it, none now stays.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester who had not written the fix reran the case that first showed it, once, on the merged programs: none of 10,000 events stayed. There was no time to try a new way of breaking it.
