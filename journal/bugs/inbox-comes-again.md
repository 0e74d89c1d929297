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

## Attempts to break it

An AI model that had not written the fix took six listeners of the three clients through a restore and three recoveries, three times, once with the clients of 298533c1. Each recovery lost messages that they had heard, most of them with the inbox's skip. Every listener got its 75 or 80 messages once and in order. But a cursor from a world with a higher start is now taken for one that a recovery explains: in a restored standby that was then recovered, a listener got none of 10 kept messages, and its gaps said `missed` 0, in 4 runs of 4 (recovery-hides-a-standbys-messages).
