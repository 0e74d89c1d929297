# `check-release-passes-one-way`: "This release can be undone", and it could not

Found by an AI model that tested the system and had not written it.

## How it showed

`check-release` exited with 0, and after the rollback three kinds could not be read. The release had:

1. added a field to a struct with a `skip_serializing_if`;
2. added a variant to a tagged `quest::Event`, in an object that also has a `combat::Event`;
3. turned a `BTreeSet<u32>` into a `Vec<u32>`, and stored a number twice.

## Cause

1. A struct that lacks a field and has an unknown one looks renamed. The check saw only how a type is read, and not that it leaves fields out.
2. It found a hidden type's schema by its bare name, and so compared the other `Event`.
3. Both were "a list". Likewise all references were alike, and handles were strings.

## Fix

1. `derive(Object)` notes which fields may be left out. A new field beside one must be dropped. For a wrapper with no codec the derive cannot tell, so that is assumed.
2. The schema is followed along the same path as the type (`cli/release/schema.rs`). Where that fails, the answer is "not known".
3. Only the usual strings, numbers, lists and maps are taken to accept every value of their form. Any other type is noted by its name, and a reference by its kind. A difference is "not known".

## What it cost

Some harmless releases now fail as "not known", such as one that renames a `#[serde(transparent)]` type.
What an earlier release printed has no names. It is compared as before, with a warning, and its hidden types count as changed.

## Tests

`a_new_field_beside_one_that_may_be_left_out_must_be_dropped`, `a_hidden_type_is_found_by_its_place_and_not_by_its_name` and `types_that_are_stored_alike_differ_unless_they_take_the_same_values`, in `crates/unzoned/src/cli/release/tests.rs`, failed before the fix. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix tried. It built a release that only adds `default` and `skip_serializing_if` to two old fields, and rolled it out and back on a real node. `check-release` said that no type had changed. After the rollback one object was `wrong_type`, and the other's 100 was read and stored as 0, in 3 runs of 3 (`left-out-field-passes-check-release`).
