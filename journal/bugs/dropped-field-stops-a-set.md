# `dropped-field-stops-a-set`: the printed rollback left an object unreadable

**Fixed.** It was found by an AI model that tested the system and had not written the code.

## How it showed

The items of a `BTreeSet` gained a field, and two items differed only in it. With the `--drop-fields` that `check-release` printed, the object was `outdated` for good. A raised revision would have made the two items one.

## Cause

`check-release` treated a set's items as a list's.

## Fix

A new field in a set's items is one-way, as in a map's keys. And a flag excuses no field if a list on its path would come back shorter, at any revision. It cost nothing.

## Test

`a_new_field_in_the_items_of_a_set_is_one_way_and_no_flag_makes_two_items_one`.
