# On narrow links, a timer that prefetched much never ran

Found by an AI model that tested the system and had not written it, in the fix of [prefetch-outlasts-its-deadline](prefetch-outlasts-its-deadline.md).

## How it showed

A timer that prefetched 120 objects of 1 MB had not run after 90 s, in 3 runs of 3 at 20 Mbit/s and 2 of 3 at 30. `stuck` said that one "cannot be reached". One by one, it read them in 32 s.

## Cause

A cell that answers no probe for 1.6 s is taken for lost. Its answers waited in one queue with its copies, of which 4 MiB may be on their way. Those of two cells take over 3 s at 20 Mbit/s.

## Fix

Mail that will wait behind a backlog sends a *sign of life* ahead, with the heartbeats (`node/src/peers/outbound.rs`). That is the same mail with only its sender, its load and any probe. So it makes no difference what fills the link, or in which direction.
The wire is unchanged, and the simulator's links do the same.

Our first draft would have done harm. It kept the postmark, so the mail itself would have been taken for a repeat, and lost its tasks. Nor may the receipt go ahead: requests that it overtook would have [copies sent again](copies-sent-again-and-again.md).
A smaller window would only have moved the limit.

## What is left

On links that are narrower still, or shared, such a timer can still stall: [prefetch-stalls-on-a-shared-link](prefetch-stalls-on-a-shared-link.md).

## What it cost

One small packet more for each mail, while 256 KiB are waiting for a link. Players' own packets still wait their turn: at 10 Mbit/s, a bystander's connection was closed as `unavailable` during such a prefetch.

## Tests

`mail_behind_a_backlog_sends_only_its_probe_ahead_under_a_postmark_of_its_own` and the simulator's `a_cell_whose_values_fill_a_narrow_link_for_seconds_is_not_taken_for_lost` failed without the fix.
On real processes, the timer with 120 objects now runs after 49 s at 20 Mbit/s, and `stuck` lists nothing meanwhile.

## Attempts to break it

An AI model that had not written the fix put all traffic of three nodes through one shared narrow link, and had a timer prefetch 45 objects of 1 MB while four other players sent small tasks. At 1 Gbit/s the timer ran after 1 s, and at 25 Mbit/s after 11 s. At 12 and 18 Mbit/s it had not run after 80 s in 3 runs of 4, `stuck` said in 3 of 4 that an object "cannot be reached", and 13 to 32 of the others' tasks were `unavailable`. No answer that was checked was wrong. So the signs of the bug remain on a link that is harsher than the first one, and their cause was not established.
