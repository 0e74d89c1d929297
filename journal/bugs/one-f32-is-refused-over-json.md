# `one-f32-is-refused-over-json`: the Rust client refused a game's own `f32`

Found by an AI model that tested the system and had not written it, in the fix of [csharp-rounds-a-widened-float](csharp-rounds-a-widened-float.md).

## How it showed

Over JSON, 7.038531e-26 was a `BadReply`. It was the only one of 320,234 values, and the tester had aimed at it.

## Cause

Its shortest digits were read as an `f64`, and then cast. That rounds twice, and gives the next `f32`, whose digits differ.

## Fix

The `f32` is read from the digits.

## What it cost

Nothing.

## Test

`an_f32_is_read_though_it_has_come_as_json` has that number, and fails without the fix.

## Attempts to break it

An AI model that had not written the fix read the change, and ran the first case again. The Rust client read all 320,234 values exactly, 7.038531e-26 among them, over JSON and over MessagePack.
