# `variant-gains-field`: a field could not be added to a variant that had none

## How it showed

After `Rest` became `Rest { hours: u8 }`, every stored `Rest` was `wrong_type`, though the documents say that a field can be added at any depth.
The older build could not read the new form either. A review of fc20509 found it.

## Cause

A variant without fields is stored as its bare name, and one with fields as a map. The decoder refuses each for the other before the code that fills in fields is reached.

## Fix

In the careful passes, a bare name is read as a variant from which every field is missing. The other way round, the fields are unknown ones: they are kept, and a change to
the part that holds them is `outdated` (`schema/variants.rs`). An older build now reads a unit struct that has gained fields in the same way.

## What it cost

Nothing for an object that fits its type. No encoding changed. The decoder tells a bare name only by the words of an error, so the test also guards against its changing them.

## Tests

In `crates/api/tests/handlers/changing_types.rs`, both of which failed before the fix:

- `a_field_can_be_added_to_a_variant_that_had_none`
- `an_older_build_keeps_the_fields_of_a_struct_that_had_none`

The first case, in the test kit, now passes.

## Attempts to break it

Variants that have fields gained and lost more, in the comparison with fc20509 that [`renamed-option`](renamed-option.md) describes. They fared as structs do. Reading found nothing in the code for bare names.
