# After a restore and two recoveries, direct messages came twice

Found by an AI model that tested the system and had not written it, in the fix of [recover-reuses-numbers](recover-reuses-numbers.md). No release had it.

## How it showed

The second recovery lost an inbox's first entry since the first, and so its skip. Its listener then got all 30 kept messages again.

## Cause

That cursor was far beyond the inbox's end, so it was taken for one of another world, and sent back to this one's start.

## Fix

If a recovery explains the cursor, it steps back only to the inbox's end. That is asked first now, and costs nothing.

## Tests

`a_listener_whose_last_notice_was_lost_with_its_skip_gets_no_older_one_again` failed before the fix.
