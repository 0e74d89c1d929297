# stale-first-value: a watch that was made again started with an old value

## How it showed

In a review of fc20509, a player 20 ms from its node dropped a watch and made it again. In both clients, a third to a half of the first values were older than an answer that another client already had.

## Cause

`changed` names only its key. One that the earlier watch had sent, and that was still on its way, was given to the new watcher. So was an earlier watch's refusal. The simulator
avoided the case: its players watched a list only once on a connection.

## Fix

To watch a key again, the clients send `unwatch`, `ping` and `watch` together, and drop what comes for that key before the `pong`. A node takes a connection's messages in order,
so the `pong` comes after the last of the old watch and before the first of the new. The protocol has not changed, and docs/reference/protocol.md now tells other clients how.

## What it cost

A ping and a pong for a watch that follows an `unwatch`, and no wait. In the Rust client, when a second watcher joins a key, the first misses the values of one round trip, and then gets the latest.

## Tests

`a_watch_that_is_made_again_gets_nothing_of_the_earlier_one` in the Rust client, and two tests of the same name in the TypeScript one, all of which failed before the fix.
In the simulator's seeds from 320,000,000,000, players watch a list again, and the checker judges what the client hands them. The first 600 pass.
With the wait for the `pong` taken out, 2 of the first 300 fail, each for two values within one tick.

The first case was run again with the TypeScript client: none of 200 first values was too old, nor any of 200 for a second watcher.

## Attempts to break it

The fix had made a new bug in both clients: see [starved-by-newcomers](starved-by-newcomers.md).

An AI model that had written none of the fixes ran the review's scripts again on 06d371e, in debug builds on a crowded machine. None of 200 first values was too old, with a watch made again, with a second watcher, or in the control.
