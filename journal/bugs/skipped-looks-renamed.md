# `skipped-looks-renamed`: an older build refuses an added field beside one that was skipped

**Open.**

## How it showed

A struct has an `Option` with `skip_serializing_if`, and a newer build adds a field to it. Wherever the `Option` is `None`, the older build gives `wrong_type`. With fc20509 it could read the object.
Nothing is lost, and the newer build reads it. A type that has dropped a field without a new version is refused in the same way, until it lists that field again.

## Cause

It is the price of [`renamed-option`](renamed-option.md). One name is absent and another is unknown, so the bytes are the same as after a rename. That bug gave wrong answers and
left objects unreadable for good, so its fix stays.

## Fix

None yet. No reader can tell the two apart, so the writer would have to store which fields it has skipped. That changes the bytes of every such object, and does nothing for those that are stored already.
Until then, do without `skip_serializing_if` in a type that two builds are to share.

## What it cost

Nothing.

## Tests

`an_older_build_reads_an_added_field_beside_one_that_was_skipped`, in `crates/api/tests/handlers/changing_types.rs`, is expected to fail.
