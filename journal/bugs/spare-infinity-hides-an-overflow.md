# `spare-infinity-hides-an-overflow`: an ignored infinity lets a number overflow an `f32`

Found by an AI model that tested the system and had not written it, in the fix of [hidden-f32-becomes-infinity](hidden-f32-becomes-infinity.md).

## How it showed

**It is open.** 1e39 for a flattened or tagged `f32` becomes infinite, if a field that the task ignores holds an infinity.

## Cause

The check compares only how many infinities were sent and read.

## Fix

None was tried. Such a client could as well send the infinity itself.

## What it cost

Nothing.

## Test

`known_bug_a_number_too_large_for_an_f32_is_rejected_beside_an_ignored_infinity` is expected to fail.
