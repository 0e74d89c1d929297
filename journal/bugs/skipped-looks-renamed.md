# `skipped-looks-renamed`: an older build refuses an added field beside one that was skipped

**Specified behaviour,** since [a declared revision](../130-a-declared-revision.md).

## How it ended

An unknown field beside one that was skipped is the same bytes as a rename, so the older build gives `wrong_type`. An unknown field in a flattened struct gives `outdated`. Nothing is lost, and the newer build reads both. [The manual](../../docs/game/changing-types.md#adding-a-field) says so.

Tests: `an_older_build_refuses_an_added_field_beside_one_that_was_skipped` in `changing_types.rs`, and `a_field_that_was_added_or_renamed_out_of_sight_is_refused` in `revisions.rs`.

The rest of this page is from before that. Most of the files and tests that it names have gone.

## How it showed

A struct has an `Option` with `skip_serializing_if`, and a newer build adds a field to it. Wherever the `Option` is `None`, the older build gives `wrong_type`. With fc20509 it could read the object.
Nothing is lost, and the newer build reads it. A type that has dropped a field without a new version is refused in the same way, until it lists that field again.

Since [`renamed-out-of-sight`](renamed-out-of-sight.md) was fixed, the same holds for an unknown field in a flattened struct, where serde does not even say whether one was skipped.
That is narrowed: the object is read if the fields that are written take up all of the struct's memory, since then there is no other. Padding could hide one, and of an item in a list or a map we see only a reference.

## Cause

It is the price of [`renamed-option`](renamed-option.md). One name is absent and another is unknown, so the bytes are the same as after a rename. That bug gave wrong answers and
left objects unreadable for good, so its fix stays.

## Fix

None yet. No reader can tell the two apart, so the writer would have to store which fields it has skipped. Three ways were thought through, and none was built:

- A mark in each struct changes what every reader of stored bytes sees, and takes the room that the attribute is there to save.
- One list after the value does not say which struct skipped the field. One variant could then vouch for another, which is [a wrong answer](twins-share-trials.md).
- A fingerprint of the writer's type says that the types differ, but not whether by a rename.

None helps a flattened struct, or an object that is stored already. So do without `skip_serializing_if` and `flatten` in a type that two builds are to share.

## What it cost

Nothing.

## Tests

Two tests in `crates/api/tests/handlers/changing_types.rs` are expected to fail:

- `an_older_build_reads_an_added_field_beside_one_that_was_skipped`. Its object is now written by the newer type. It used to be planted as bytes that another test demands be refused, so that no fix could have passed both.
- `an_older_build_reads_a_field_that_was_added_to_a_flattened_struct`. Its struct has padding.

`a_flattened_struct_with_no_room_for_a_skipped_field_may_have_an_unknown_one` has both sides of that line.
