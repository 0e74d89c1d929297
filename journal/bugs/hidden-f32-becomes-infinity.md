# hidden-f32-becomes-infinity: an argument of 1e39 reached a handler as infinity

**Fixed.** An AI model that tested the system and had not written it suspected it from the code, and the author of the fix showed it.

## How it showed

A number too large for an `f32` became infinity if it was in a tagged, untagged or flattened part of the arguments. A plain `f32` [was guarded already](minus-one-is-the-largest-u128.md).

## Cause

Serde buffers such a part, and casts its numbers out of the decoder's sight.

## Fix

If the arguments may hold such a number, the task is encoded again. If it has more infinities than were sent, it is rejected as `bad_arguments` (`check_narrowed`, in `api/src/schema/numbers.rs`). A field that serde does not write is not seen.

## What it cost

One more pass over the arguments that serde decodes, which was not measured.

## Test

`a_number_too_large_for_an_f32_is_rejected_also_in_a_tagged_untagged_or_flattened_part` failed before the fix.

## Attempts to break it

An AI model that had not written the fix sent about 30 arguments around the limit of an `f32` in tagged, untagged and flattened parts. Overflows were refused, and large `f64` values and true infinities passed. But 1e39 still became infinity if an ignored field held an infinity, since only counts were compared. That is [fixed](spare-infinity-hides-an-overflow.md).
