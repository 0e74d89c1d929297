# Erasing player 17 deleted the events of market 17

Found by an AI model that tested the system and had not written it.

## How it showed

Ten players emitted 50 events under a market's key. The player with the same number, who had never traded, was erased. The reader got none.

## Cause

An erasure took every event whose key was the account's name, and keys have no kind.

## Fix

It takes the events that the account's own tasks emitted. It goes by the key only in a topic for which the game says `.erase_events_by_key`.
Going by the key for events that have no account would still have taken those that a timer or an operator had emitted for the market.

## What it cost

A game that relied on the key, for events that others emit about an account or that are from before tracking, must add that line. Two older tests did, and now have it.

## Tests

`an_erasure_spares_the_events_of_a_market_that_has_the_accounts_name` failed before the fix. In the case that first showed it, all 50 are now read.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester who had not written the fix reran the case that first showed it, once, on the merged programs: the reader got all 50 events. There was no time to try a new way of breaking it.
