# `twins-share-trials`: one variant's alias hid a rename in another

## How it showed

By reading. A tagged enum has `Ring { sword, a }`, where `sword` has the alias `weapon`, and `Belt { sword, a }`. In a stored list of a ring and a belt that both have a `weapon`, the belt was read as having no sword.

## Cause

Commit 60d8c97 had structs with the same fields share [the trial](renamed-out-of-sight.md) that shows whether a name is read. So the ring answered for the belt.

## Fix

To share a trial, structs must also have the same name and tag, and the stored value must have turned up in the same field (`question` in `schema/misread.rs`). The tag alone would not have covered untagged enums.

## What it cost

More trials, each of which is now cheaper.

## Tests

`one_variants_alias_does_not_vouch_for_another_with_the_same_fields`, in `crates/api/tests/handlers/changing_types.rs`, failed before the fix.

## Attempts to break it

The property test in `renames.rs` has such twins in every shape. Two untagged variants with the same names did still share a trial, if the stored name meant another field in each, and the value equalled the second one's default.
`an_untagged_twins_default_is_not_taken_for_the_stored_value` showed that wrong answer. Without a tag, structs must now also have fields of the same types, and be stored with the same names: those are what serde tells
such variants by. Twins that only a `deserialize_with` tells apart still shared one, until [each item got its own](untagged-falls-through.md).
