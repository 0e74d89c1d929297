# `short-skip-is-counted`: a short skip was counted as missed messages

Found by an AI model that tested the system and had not written it.

## How it showed

After two restores within 71 minutes, and a channel that was deleted and made again, 3 missed messages were told as millions.

## Cause

The new channel has none of its namesake's skips, and only a count of 2^32 or more was taken to include one.

## Fix

A count includes a skip if it spans a start of [the world's lineage](recovery-hides-a-standbys-messages.md), however short it is.

## What it cost

Nothing more.

## Test

`a_channel_that_was_made_again_does_not_count_a_short_skip_of_its_namesake`. With the old limit of 2^32 put back it fails: 3 missed messages are told as 5,000,003.

## Attempts to break it

An AI model that had not written the fix restored four times within a minute, twice over, and no gap counted a skip as missed. It only read the part for channels that are deleted and made again.
