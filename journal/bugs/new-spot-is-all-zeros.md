# `new-spot-is-all-zeros`: a new `Spot` or `Key` field was filled with zeros

Found by an AI model that tested the system and had not written it, by reading.

## How it showed

An object gained a `Spot`, and old objects were read with one that stood for no member. To use it panicked with a division by zero.

## Cause

To serde a `Spot` is a struct of numbers, and a `Key` a string, so both had a zero.

## Fix

Like a `Ref`, they now have none, and the read is `wrong_type` (`schema/zero.rs`). A spot of zeros that has been stored gives `not_found`.

## What it cost

A game that added such a field must make it an `Option`, or its older objects cannot be read.

## Tests

`a_new_spot_or_key_is_not_made_up_of_zeros` and `a_spot_that_an_earlier_release_made_up_of_zeros_is_not_found` failed before the fix.

## Attempts to break it

An AI model that had not written the fix tried. It was tried between two programs with 3 types. A new `Spot` in a tuple in a new struct and a new boxed `Key` were `wrong_type`, and the older program still read those objects. New options, a list and a map of them were empty.
