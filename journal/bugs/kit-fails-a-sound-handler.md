# `kit-fails-a-sound-handler`: the test kit blamed a handler for the order of a hash map

Found by an AI model that tested the system and had not written it.

## How it showed

A task added an entry to a `HashMap` in a `Map`'s value. A cluster committed it, and the kit panicked with "did different things".

## Cause

The kit forgives the order of maps and sets, but did not look into bytes. The runtime keeps a collection's values, a timer's arguments, messages, events, looks and requests as bytes.

## Fix

It parses bytes that are JSON, or MessagePack values end to end (`testing/rehearsal.rs`). One value would not do, since a channel keeps all its messages in one piece.

## What it cost

A game's own `Bytes` that hold such values in another order are no difference either.

## Tests

`the_order_of_a_hash_map_is_no_difference_wherever_the_runtime_keeps_it`, in `crates/unzoned/tests/kit/rehearsal.rs`, failed before the fix. The test after it shows that a global variable is still caught in all eight places. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester put values with hash maps of hash sets, a NaN, a `u128` and bytes that are no MessagePack into six places: a map, a sorted map, a queue, timers, an inbox and objects. The kit passed all six sound handlers. It still caught all 12 that put a global counter in a field or in those bytes.
