# `spare-infinity-hides-an-overflow`: an ignored infinity lets a number overflow an `f32`

Found by an AI model that tested the system and had not written it, in the fix of [hidden-f32-becomes-infinity](hidden-f32-becomes-infinity.md).

## How it showed

1e39 for a flattened or tagged `f32` became infinite, if a field that the task ignores held an infinity.

The author of the fix found two more faults with the same cause. An `f64` of 1e39, which 298533c1 took, was refused beside a field whose default is infinite. And an overflow passed in a field that is skipped while it is infinite.

## Cause

The check compared only how many infinities were sent and read.

## Fix

Arguments with a number that no `f32` holds are decoded a second time, with a stand-in of about 1e18 for each such number (`check_narrowed`, in `api/src/schema/numbers.rs`).
They are refused if the second task has fewer infinities, or has the stand-in rounded to an `f32`. Infinities that were sent, ignored or filled in are the same in both.

If the game's own `Deserialize` refuses the stand-in or panics at it, the infinities that were sent are counted, as before. A field that serde never writes is still not seen.

## What it cost

A second decoding, only of arguments that hold a number beyond 3.4e38.

## Tests

`a_number_too_large_for_an_f32_is_rejected_beside_an_ignored_infinity` and `a_large_f64_is_taken_beside_infinities_and_an_f32_that_would_be_left_out_is_not` fail without the fix.

## Attempts to break it

An AI model that had not written the fix sent a real node 1,500 random arguments with flattened, tagged and untagged floats, skipped and infinite defaults, and an ignored field. Among the values were 1e39, -1e300, infinity and the stand-in itself. The 629 that fit were taken, and all others were refused.
