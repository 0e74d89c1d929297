# The keys `None` and `"null"` became one in TypeScript and C#

Found by an AI model that tested the system and had not written it.

## How it showed

Of a `BTreeMap<Option<String>, u32>` with `None` and a guild called "null", both clients got one entry.

## Cause

Both make text of a key that is none. The Rust client reads keys by their own type.

## Fix

A key that is text stays as it is. Any other gets underscores until it is free.
To write all keys of such a map as JSON would have put quotes round every name, whenever the map had a `None`.

## What it cost

By its name alone, a game still cannot tell `None` from a player's "null".

## Tests

"a key that is no text gives way to a text that reads the same" failed in both clients before the fix. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix tried. It was tried in TypeScript and C# with `None` beside "null", "null_", "null__", "null____" and the empty text, and with 4 maps keyed by numbers, booleans and tuples. Every entry arrived, under the same names in both clients.
