# `left-out-field-hides-behind-an-enum`: `check-release` missed a field that is left out after a tagged enum

Found by an AI model that tested the system and had not written it.

## How it showed

A release only put `default` and `skip_serializing_if` on a nested field, and `check-release` said that no type had changed. Where the field came after a tagged enum or a checked string, a health of 100 was read and stored as 0 after the rollback, in 3 runs of 3.
In a tuple struct the object was `wrong_type`. After a `Queue` the check was silent too.

## Cause

[The earlier fix](left-out-field-passes-check-release.md) finds a default by giving serde samples of the fields before it. It gave up at the first field that refused its sample, and "not found out" counted as "not changed". Tuple structs were not probed.

## Fix

Collections get a sample that they take, and tuple structs and variants are probed. Where the probe gives up, the schema's `required` list decides (`cli/release/outline.rs`).
A zero that has been stored cannot be told from a real one, so nothing heals.

At first a field of which neither could tell was only listed, so that an unchanged program would pass. A script that read the exit status still missed it. Now it fails as "not known", as a tagged type without a schema always has.

That alone would have failed every release of a game with a tagged enum early in a tuple variant, with no remedy. So where a part of a tuple refuses its sample, the probe gives it values that are made from its schema, or that schema's own examples (`cli/release/examples.rs`).
The schema's `minItems` was proposed instead. But schemars 1.2.3 always gives a tuple struct's whole length there.

## What it cost

More releases that only add a default fail as "not known". So does an unchanged program with a checked type before a nested field, until it derives `JsonSchema`, and a comparison with what 298533c1 printed, if a nested field has a default.

## Tests

They are in `cli/release/tests/defaults.rs`. Five failed without the first fix, among them `a_new_default_after_a_tagged_enum_is_noticed`.
`a_new_default_after_a_checked_string_fails_the_check_without_a_schema` and `a_new_default_after_a_tagged_enum_in_a_tuple_struct_fails_the_check` failed without the second.

## Attempts to break it

An AI model that had not written the fix built two programs in which a nested field of each of 12 kinds gains a default and may be left out. The fields stood beside tagged, untagged and flattened enums, an address and a `Queue`, in structs, tuple structs and variants, all with schemas. `check-release` named all 12. With an unchanged program it named only the one whose field has `#[schemars(skip)]`.
