# `erasure-misses-format-7`: an erasure ended, and a reply that 0.2 had stored still held the account's events

The manual admitted it. An AI model that had not written the code counted it as a wrong answer when it sorted the open bugs of ac1c0aa7.

## How it showed

Under 0.2 an operator read events with an `id`. After the upgrade, `track-accounts` said that erasures could end, and one did. A later backup still had the account's events, in that id's reply.

## Cause

Format 7 listed no batches, eyes or topics. `mend` deals with those, but nothing made an operator run it before the world's lists were [declared whole](erasure-misses-untracked-data.md).

## Fix

`track-accounts` first gives `mend`'s task every object of every kind that it takes. So an erasure waits for all of that work.
It has `mend`'s `--read-as`, and [stops to ask](mend-empties-a-lookalike.md) if it meets an unlisted batch and nobody is named. The lists are then not whole.

## What it cost

The command visits more objects: accounts, channels, calls, eyes and topics, and sessions and operators' ids twice. A world in which a game's own task replies to operators with a batch needs `--read-as` too.

A world that 0.4 has declared whole stays so. Its mark is the same as that of a world which was founded with tracking, so to distrust it would stop every world's erasures. If it once ran 0.2 and was never mended, it needs the command again, as the changelog says.

## Test

`an_erasure_does_not_end_while_a_batch_that_is_on_no_list_is_kept`, on a real node. A task of the game stands in for the read of format 7, with the same bytes. Without the fix the command succeeds at once.
