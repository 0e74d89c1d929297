# `timer-misreads-arguments`: another build rounded a timer's float, or lost its renamed field

## How it showed

We tried the cases of [narrowed-float](narrowed-float.md) and [renamed-option](renamed-option.md) on a timer's arguments, in the test kit. A newer build set the timer, and an older one found it due.
It ran, with 1,000,000,000 for 1,000,000,031, with the largest `u128` for -1, and with `None` for a renamed `Some`. The documents say that such a timer waits.

A timer could also be set that its own build would never run. A field that was written, not read, and left out when empty passed for a newer build's, so the timer was `outdated` for good.

## Cause

The arguments were read as an object is. But if that refused them, plain serde was tried, and its answer was taken. So every refusal that those two fixes had added was overruled.
The arguments were also written by plain serde, with no sign for an integer of 128 bits, and read back by it.

## Fix

They are written, read back and read as an object is (`api/src/timers.rs`). Plain serde now only limits their depth, and words a refusal.

## What it cost

One more encoding and decoding for each timer that is set, which was not measured. A negative `i128`, or a `u128` from 2^127 up, has a 17th byte, as in an object. Any build of format 6 reads that, and timers that were stored
without it are read as before. Such a timer's references are not fetched ahead. A timer that only plain serde could read is now stuck and listed, where it used to run, and is `bad_value` when it is set.

## Tests

In `crates/api/tests/handlers/timers.rs`. The first four failed before the fix, and the last guards against refusing too much.

- `a_timers_float_is_never_rounded_to_fit`
- `a_timers_widest_integers_keep_their_signs`
- `a_timers_renamed_option_is_not_read_as_left_out`
- `a_timer_that_its_own_build_would_refuse_is_not_set`
- `a_timer_runs_with_what_its_own_build_only_writes_skips_or_flattens`

The first cases were run again in the kit. Each timer waited, and the newer build ran it with its true value.

## Attempts to break it

Another AI model compared 64 values of 34 types with what plain serde makes of them: tagged, untagged, flattened, converted, clamped, sorted and deeply nested ones, and fields that are skipped in one direction. Each was set and run by this build.
Each was also run from the bytes that plain serde writes, which is what fc20509 and 06d371e stored. No real backup was restored for this. None ran with another value.

Three that used to run now wait, and are `bad_value` when they are set. Two are untagged variants that an earlier one hides, and were misread. The third did no harm: an `f32` whose `serialize_with` writes it as a short `f64`, such as 0.1.
An object is refused for that too. A build that reads the field with a `deserialize_with`, as an `f64`, runs such a timer.

Its author had tried these. Timers with NaN, references, handles, hash sets, flattened structs, aliases, and tagged and untagged enums were all still set by their own build.
One was refused, and rightly: an untagged variant that an earlier one hides, so that it would have lost a field.
