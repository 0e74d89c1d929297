# `trail-repeats-messages`: a listener that had looked into a mistaken world got messages again

Found by an AI model that tested the system and had not written it, in the fix of [later-backup-hides-messages](later-backup-hides-messages.md).

## How it showed

A world had been restored or recovered since Monday's backup. That backup was restored by mistake, listeners merely connected, and then Tuesday's was restored. All three clients got every message since the first restore again.

## Cause

Monday's world took the cursor back, by its trail, to a place that both histories share. Tuesday's then saw a cursor of its own, and did not look at the trail.

## Fix

If a cursor's last jump went backwards, it returns to its furthest place of this history, provided that a skip lies between the two. Without that proviso, a busy channel that had counted up to another world's number would pass over messages.
The tester proposed to hold the jump back until an entry follows. But the older backup's memberships can move the inbox's cursor without one.

## What it cost

Such a listener waits until the gateway has read the world's earlier starts.

## Test

`a_cursor_that_an_older_backup_took_back_returns_to_its_place_in_the_newer_one` fails without the fix. `a_cursor_that_was_taken_back_passes_over_nothing_when_its_channel_counts_up_to_where_it_was` guards the proviso.

## Attempts to break it

An AI model that had not written the fix ran the first case again in all three clients, and in TypeScript and Rust with a recovery, with talk in the mistaken world, with unheard messages, and with three backups restored in turn. It also ran 4 random trees of 6 restores each, with 16 listeners that looked into some of the worlds. In their 618 checks no message came twice, and none was passed over. It did not try leaves or deleted channels.
