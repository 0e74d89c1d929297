# `return-to-the-first-world-mutes-listeners`: a channel stayed silent, with no gap

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

A world was down, and its backup was restored. The first world then came back whole, and the operator returned to it. Players who had had a message in the restored world got none of the next 20, on any connection.

## Cause

A world that had never been restored or recovered took no cursor for foreign. So one near 2^51 waited for the number after it.

## Fix

That exception is deleted, so the cursor's trail places it, as in any other world. Without a trail it goes to the log's end, with a gap that is `unsure`. The inbox does the same, where it used to start afresh and pass over what had been kept for the player. It cost nothing.

## Tests

`a_listener_that_returns_from_a_restored_world_to_the_first_goes_on_where_it_was`, which failed before.
