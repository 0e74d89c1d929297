# `busy-channel-starves-the-rest`: busy channels shut out a listener's other channels

Found by an AI model that tested the system and had not written it.

## How it showed

While a listener's alphabetically first channels carried over 1.3 MB/s, a later one delivered 0 to 3 of 118 messages, and no gap. A listener that kept up with 1.9 MB/s never recovered from one pause of 120 ms.

## Cause

Each turn began with the inbox and the first channel, and ended at 64 KiB. A full turn was followed by a rest of 50 ms, which made the next one full too.

## Fix

Turns go round: the source that fills one begins the next, unless it began that one. The rest is 1 ms, so only the connection's rate and its client hold a listener back.
By reading, watches and feeds have neither mistake: they serve the longest waiting first, and rest for no tick.

## What it cost

A listener that catches up is sent its backlog sooner.

## Test

`sources_that_fill_every_turn_do_not_shut_out_a_later_channel` and `a_listener_that_is_several_turns_behind_catches_up_before_its_channels_next_change`.

## Attempts to break it

An AI model that had not written the fix reran the case that showed it: twice with 6 busy channels, once with 20, and once without the pause. The quiet channel delivered about 200 messages in 10 s each time, and lost none.
