# `minus-one-is-the-largest-u128`: an argument of -1 reached a handler as 2^128 - 1

Found by an AI model that tested the system and had not written it.

## How it showed

A player sent -1 for a `u128`, and the task committed. For a `u64` that is `bad_arguments`.

## Cause

The MessagePack decoder casts such a number. Stored values were guarded against that, and arguments were not. Likewise `1e39` reached an `f32` as infinity.

## Fix

Arguments go through the same guard, and a finite number that is too large for an `f32` is `bad_arguments` (`depth.rs`).

## What it cost

Nothing. Inside a tagged or untagged enum serde still rounds an `f32` out of our sight.

## Tests

`a_number_beyond_its_parameters_range_is_rejected_and_not_cast`, in `crates/api/tests/handlers/arguments.rs`, failed before the fix. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix reports this.

A player sent 15 odd arguments over JSON to a real cluster: -1, the ends of 64 bits, floats, strings, null, a list, and numbers at and beyond the range of an `f32`. The values -1, 1e39 and -1e39 are now `bad_arguments`. The other 12 were accepted or refused as on 298533c1. MessagePack clients were not tried.
