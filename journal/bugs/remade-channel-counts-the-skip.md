# A channel that was made again counted a skip as missed

Found by an AI model that tested the system and had not written it, in the fix of [leave-holds-a-restored-inbox](leave-holds-a-restored-inbox.md).

A listener's channel skipped for a recovery, was deleted, and was made again. The listener had missed three messages, and was told 1.8e15. The new channel goes on from the old one's last number, and has none of its skips.

A count of 2^32 or more is now worked out as for a channel that is still missing. That costs nothing. A shorter skip, between two recoveries within 71 minutes, is still counted in such a case.

`a_channel_that_was_made_again_does_not_count_the_numbers_that_its_namesake_skipped` failed before the fix.

## Attempts to break it

An AI model that had not written the fix restored a world twice, and then had a channel deleted and made again. A listener whose cursor was from before both restores was rightly told of 3 missed messages, in one run. One that had listened between the restores was told of 6 to 7 million, in 3 runs of 3 (short-skip-is-counted). That is the shorter skip that this page leaves, so it also comes with restores. Recoveries were not tried for this fix.
