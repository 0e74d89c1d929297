# `export` showed keys that a `Map` never had

Found by an AI model that tested the system and had not written it.

## How it showed

Of a `Map<u64, _>` with the keys 0 to 1499, 1,497 were shown as hex, and three as values such as `-1071950468`.

## Cause

A `Map` stores four bytes of hash before each key, and all bytes in the runtime's objects were tried as MessagePack. So were those of a `SortedMap` whose keys are bytes.

## Fix

A key is decoded only if it begins with the hash of the rest, and then without that. Any other is shown as it is stored.

## What it cost

A node below the root does not say which kind of map it is part of. So a `SortedMap`'s key of bytes that begins with its own hash, as one in four billion does, is shown as a `Map`'s.

## Tests

`a_maps_keys_are_shown_without_their_hashes_and_keys_of_bytes_as_bytes` failed before the fix. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix tried. It showed all 2,400 keys rightly in six maps whose keys were strings, tuples, options, bytes and lists, half of which 298533c1 had written. So it did for 700 numbers in an upgraded world, and for a key of bytes in a `RankedMap`.
