# `left-out-field-hides-behind-an-enum`: `check-release` missed a field that is left out after a tagged enum

Found by an AI model that tested the system and had not written it.

## How it showed

A release only put `default` and `skip_serializing_if` on a nested field, and `check-release` said that no type had changed. Where the field came after a tagged enum or a checked string, a health of 100 was read and stored as 0 after the rollback, in 3 runs of 3.
In a tuple struct the object was `wrong_type`. After a `Queue` the check was silent too.

## Cause

[The earlier fix](left-out-field-passes-check-release.md) finds a default by giving serde samples of the fields before it. It gave up at the first field that refused its sample, and "not found out" counted as "not changed". Tuple structs were not probed.

## Fix

Collections get a sample that they take, and tuple structs and variants are probed. Where the probe gives up, the schema's `required` list decides (`cli/release/outline.rs`).
A field of which neither can tell is listed, and the verdict no longer says that nothing has changed. A zero that has been stored cannot be told from a real one, so nothing heals.

The schema's `minItems` was proposed for tuple structs. But schemars 1.2.3 always gives their whole length there.

## What it cost

More releases that only add a default fail as "not known". An unchanged program may get a list of fields, and so does a comparison with what an earlier release of Unzoned printed.

## What is left

A listed field does not fail the check, since the two builds print the same, and an unchanged program must pass. So a script that reads only the exit status still misses a new default after a type that refuses its sample, if the object has no schema or the field is in a tuple struct.

## Tests

They are in `cli/release/tests/defaults.rs`. Five failed without the fix, among them `a_new_default_after_a_tagged_enum_is_noticed`. The two `known_bug_` tests show what is left.
