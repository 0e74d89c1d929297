# `typescript-gets-raw-bytes`: a reply with a map of tuples lost all its fields in TypeScript

Found by an AI model that tested the system and had not written it.

## How it showed

Once a `BTreeMap<(i32, i32), u32>` in a reply had an entry, the call resolved with `{"$msgpack": [...]}`. Every field of the typed reply was `undefined`.

## Cause

That is how the protocol sends what JSON cannot say, and the client passed it on. So did the Rust client in JSON. The C# client speaks only MessagePack.

## Fix

Both unpack it, in replies, watched values and messages. In TypeScript a tuple of numbers is the key `"1,2"`, and any other key with parts is its JSON, so that no two become one.
A player may choose a map's key. So a node now also wraps a real map that looks like that form.

## What it cost

A client from before gets such a look-alike wrapped.

## Tests

"a reply that JSON carries as bytes is unpacked, and no two of its keys become one", in the TypeScript client, and `a_value_that_json_carries_as_bytes_is_read_back_and_no_other_is_taken_for_one`, in `crates/protocol/tests/frames.rs`, failed before the fix. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix tried. It fetched maps whose keys are UUIDs, addresses, options, and pairs of a text and a 64-bit integer, one with 40,000 tuples, and three that look like the wrapper. All but one arrived whole in TypeScript, as did the two that the Rust client fetched in JSON. The keys `None` and `Some("null")` become one, in TypeScript and C#, in 3 runs of 3 (`none-key-meets-null`). An `f32` of 0.1 arrives as 0.10000000149011612 once such a map beside it has an entry.
