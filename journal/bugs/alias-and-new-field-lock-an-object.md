# `alias-and-new-field-lock-an-object`: an alias and a new field together gave `wrong_type`

Found by an AI model that tested the system and had not written it.

## How it showed

`Hero { base: Stats { atk } }` was stored. One release renamed `atk` to `attack`, with an alias, and the next added `bonus: Stats`. The hero then failed with "duplicate field `attack`". Nothing was lost.

## Cause

Filling in `bonus` noted that `Stats` needs an `attack`. So `base` was offered one too, after its `atk`.

## Fix

A struct that refuses such an offer has the field under an alias, and is not offered it again. The test for renames did that already, and both now share the code (`schema/fields.rs`).

## What it cost

One more pass over such a value, until it is next written.

## Tests

`a_struct_that_is_stored_under_an_alias_is_read_beside_a_new_field_of_its_type`, in `crates/api/tests/handlers/revisions.rs`, failed before the fix. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix reports this.

Eighteen objects from 298533c1 had a list of structs under an alias, beside a new field of that type. All were read rightly, where the old runtime refused all. One neighbouring case failed on both runtimes: a struct with `#[serde(tag)]` that gains a field, inside a field that gets an alias, is `wrong_type`. That was reported as `tagged-struct-beside-an-alias`.
