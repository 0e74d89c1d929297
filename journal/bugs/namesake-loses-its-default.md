# `namesake-loses-its-default`: a new field was stored as 0, and not as its default

Found by an AI model that tested the system and had not written it.

## How it showed

An object held an `arena::Stats` and a `raid::Stats`. Both gained `rating`, the first with a default of 1000. It was read as 0, and stored so.

## Cause

A field that must be filled in was noted under serde's words for its struct, `struct Stats`, and the names of its fields. So one struct's zero went into its namesake too.

## Fix

Such a note has the full path of the struct as well (`schema/fields.rs`). So has that of an alias.

## What it cost

Nothing. A zero that has been stored cannot be told from a real one.

## Tests

`a_new_field_gets_its_default_beside_a_struct_of_the_same_name_that_has_none`, in `crates/api/tests/handlers/rebuilds.rs`, failed before the fix. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix reports this.

Eighteen objects from 298533c1 held two structs of one name, in a field, a list and a map of tuples. After a release added the field to both, each got its own default, with and without a raised revision. The same release on the old runtime gave zero in all 18.
