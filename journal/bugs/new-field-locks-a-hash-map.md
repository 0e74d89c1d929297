# `new-field-locks-a-hash-map`: adding a field to a hash map's values made the object `outdated`

Found by an AI model that tested the system and had not written it.

## How it showed

In a `HashMap<(i32, i32), Plot>`, `Plot { crop: Crop { level } }` gained a `level`. None of ten farms could then be read. Nothing was lost.

## Cause

The digest that pairs items left a new field out only if its name was stored nowhere in the map. Otherwise the items were compared in hash order. An alias, or a variant that gained its first field, did the same.

## Fix

As for [`mirrored-pairs-lock-an-object`](mirrored-pairs-lock-an-object.md). Items that have changed are paired by the plain values that are stored as often as they are written, and a map's entries by their keys.
Whatever is then left is searched.

## What it cost

The search gives up as `outdated` after 131,072 comparisons that fail. That takes many hundreds of changed items which no digest tells apart.

## Tests

`the_values_of_a_hash_map_can_gain_a_field_whose_name_is_in_them_already` and `the_items_of_a_hash_set_can_gain_fields_and_aliases`, in `crates/api/tests/handlers/rebuilds.rs`, failed before the fix. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix reports this.

Eighteen farms of up to 4,900 plots, stored by 298533c1, gained the field on a real cluster. Another 54 objects had sets of up to 4,900 items that gained a field, aliases, or both. No read or write was refused, and none took a second. The old runtime refused 54 of the 72.
