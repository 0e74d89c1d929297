# `tagged-struct-beside-an-alias`: two changes of a type that are each allowed made an object unreadable

Found by an AI model that tested the system and had not written it.

## How it showed

A struct with `#[serde(tag)]` gained a field with a default, and the field that held it was renamed with an alias. Every read was then `wrong_type`, even with a raised revision. Nothing was lost.

## Cause

Serde passes over a struct's own tag, so beside a missing field it looked like the old name of a renamed one. The exception for that compared names by their places, and knew no aliases.

## Fix

If a value is refused, one more pass reads it without the rule for renames, only to see which passed-over names the type writes again in their place. Those are tags, and the strict pass is made again without counting them (`api/src/schema`).
So a tagged struct now also gains fields that have no default, and beside unknown fields elsewhere.

## What it cost

A value that is `wrong_type` is decoded at least once more.

## Tests

`a_tagged_struct_gains_fields_as_any_other_does_also_under_an_alias` failed before the fix. The case that first showed it now passes, and has been removed.

## Attempts to break it

An AI model that had not written the fix tried. It was tried between two programs with 7 types. Tagged structs gained fields at the top of an object and under aliases in a list of options, a `HashMap` and a `HashSet`, and two real renames in and beside one stayed `wrong_type`. A tagged struct that gains a field is still `wrong_type` if `skip_serializing_if` would now leave it out, an attribute that the manual warns against.
