# `added-field-refused`: an older build refuses two more kinds of added field

**Fixed.** Nothing was lost, and the newer build read the object.

## How it showed

Some sixty ordinary upgrades were tried on the comparison that [`untagged-falls-through`](untagged-falls-through.md) and [`renamed-out-of-sight`](renamed-out-of-sight.md) brought in. These gave `wrong_type`.

| what the newer build stored | refused | still read |
|---|---|---|
| a list of untagged variants, with every choice of some optional added fields | 8 fields | 6 |
| 32 maps of 32 untagged variants, each with the same added fields | 10 fields | 3 |
| the same of tagged variants | 30 fields | 10 |
| an added field beside one whose value `deserialize_with` changes, in a set of untagged variants, or of structs inside a tagged variant | always | sets of tagged variants, and of structs that are in sight |

Lists of 2,000 variants with 30 added fields each were read, and so was every object without an added field.

## Cause

In the first three, the trials used up their 4 MiB. Each unknown name took ten or more for each set of names that it was stored with, and each trial copied every map of up to 32 entries.
In the last, an item that comes back with another value may be another item of a set, so its struct was not known to lack no field.

## Fix

The writer now notes which lists and maps are collections, and a trial keeps only one item of each (`schema/excerpt.rs`). Whether a struct has a field for a value is asked once for each kind of value, whatever its name and whatever is stored beside it.

Before an item is refused, it is read once more as the only one in its set, where it cannot be taken for another (`schema/doubts.rs`). If its struct then lacks no field, the unknown one is an added one. Alone, it might be read as another
untagged variant. So where any variant was passed over, the same struct with the same contents must also be in what the whole was read as.

## What it cost

Three trials for each item that is read alone, so one object can have about 2,700 of them. Beyond that it is refused, as it always was. The trials are still bounded by 4 MiB, so that a read is not taken for a runaway.

## Tests

In `crates/api/tests/handlers/changing_types.rs`. These failed before the fix:

- `an_untagged_variant_is_read_with_every_choice_of_eight_added_fields`
- `many_added_fields_are_read_in_maps_of_maps`
- `an_added_field_is_read_beside_one_that_is_converted_out_of_sight`
- `a_set_of_variants_that_are_converted_shows_a_rename_and_bears_an_added_field`

## Attempts to break it

Added fields were read in nested untagged enums, and in lists of 20,000 plain, tagged and untagged items. But that [is slow](comparison-runs-away.md#what-is-left). One more kind is now [refused on purpose](untagged-falls-through.md#what-it-cost): a field that is added to a struct which is made from JSON.
