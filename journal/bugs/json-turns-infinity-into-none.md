# json-turns-infinity-into-none: the Rust client sent infinity as null

## How it showed

An AI model that tested the system and had not written it found this. In JSON, `Some(f64::INFINITY)` or a NaN committed, and was stored as `None`.

## Cause

Arguments were written as replies are, which must never fail. The same path replaced arguments that have a map with compound keys by `{"$msgpack": ...}`.

## Fix

`append_client` refuses both in JSON, so the call fails with `BadCall` before it has a number. TypeScript refused such floats already, and C# speaks only MessagePack.
TypeScript now also refuses a `bigint` that is too large for a float. The same tester had seen one end a whole session as `malformed`.

## What it cost

In JSON, the Rust client passes over arguments twice more each time that it encodes them.

## Tests

`arguments_that_json_would_change_are_refused_in_json_only` and TypeScript's `what JSON would mangle is refused` failed without the fix. On a real node, all three floats are refused, and 1.5 is stored.

## Attempts to break it

An AI model that had not written the fix tried. It sent 1,500 calls from the Rust client in JSON, with lists of up to 40 random floats, the extremes of `f32`, and text whose bytes look like floats. All 1,345 finite ones arrived exactly, and the other 155 were `BadCall`. TypeScript sent 1,000 random floats exactly, and refused 10^308 and -10^400 as `bigint`s without losing its session. Its -0 arrives as 0.
