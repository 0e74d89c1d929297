# In a cluster that had stood by, a takeover was taken back

Found by an AI model that tested the system and had not written it, in the fix of [recover-reuses-numbers](recover-reuses-numbers.md).

## How it showed

A phone took a session over after the backup of a recovered world. That backup was restored into a cluster that had stood by since before the recovery, and a laptop took the session over. The phone resumed, and got the laptop's reply for its own task.

## Cause

Offers go above the world's start, and this world's was the lower. Any higher even block was let in, though the session had never offered it.

## Fix

A session that has made an offer refuses every block above those that it has given out.

## What it cost

A device whose takeover was lost may be told `superseded` though nobody has taken the session since, if there had been an earlier takeover.

## What the fix missed

Sessions that had made no offer, and lost blocks that were offered again after 30 takeovers between two losses. See [lost-takeover-gets-anothers-reply](lost-takeover-gets-anothers-reply.md).

## Tests

`numbers_that_a_lost_world_gave_do_not_undo_a_takeover_in_one_whose_start_is_lower` failed before the fix.
