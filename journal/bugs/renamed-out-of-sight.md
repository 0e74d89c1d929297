# `renamed-out-of-sight`: inside a tagged enum, an older build can read a renamed field as left out

**Open.** It is what is left of [`renamed-option`](renamed-option.md).

## How it showed

A variant of a `#[serde(tag)]` enum has `sword: Option<u8>`, with `skip_serializing_if`. A newer build renames it `weapon`, with an alias. The older build reads a stored weapon as no sword.
The stored value is kept, and a change to it is `outdated`, but the task may act on the wrong answer. Untagged enums and flattened structs are read in the same way. From reading, a field whose
default is a string, a list or a struct that is not empty is misread there too.

## Cause

Serde copies such a value into a buffer of its own, and the type reads it from there. So the runtime never learns the names of the type's fields. It can only compare what is stored with what
the type writes. A field that is skipped leaves no trace in that, and the comparison is the same as for a field that has been added, which must work.

## Fix

None yet. The comparison catches the fields that are always written and whose default is `None`, empty, a number or a `bool`. Left to try:

- Refuse every unknown field in such a type. That is safe, but an older build could no longer read an enum to which a field has been added.
- Have the build that has the alias mark what it stores. It cannot see its own aliases in these types either, so the derive would have to.

Until then, give the type a new version for a rename, which is always safe.

## What it cost

Nothing.

## Tests

`a_renamed_field_in_a_tagged_enum_is_not_read_as_one_that_was_skipped`, in `crates/api/tests/handlers/changing_types.rs`, is expected to fail.
