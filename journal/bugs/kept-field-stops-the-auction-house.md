# kept-field-stops-the-auction-house: after a rollback, an object with a kept field cannot be read and deleted

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

The auction house of [the page on indexes](../../docs/game/indexes.md) had `keep_unknown_fields` on its lots. A release added a field, one lot was listed, and the release was undone, all of which `check-release` allows. When that lot ended, `expire` was stuck as `outdated`. The lot is first on every page, so no later lot ended, and the erasure of its seller was stuck too.

A rolling restart with `--drop-fields` frees it, but neither `check-release` nor the rejection says so.

## The cause

`Entry::delete`, in `crates/api/src/touched.rs`, refuses to delete what the task has read and does not wholly know, even if the type keeps unknown fields. The way out was to delete without reading. But an index's `page` and `first` always read what they find.

## A cure to try

Allow the deletion if the type keeps unknown fields, since its author has promised that no handler moves a whole value. Otherwise have `check-release` fail for an indexed kind. That has not been built.

## Its test

`known_bug_a_type_that_keeps_newer_fields_is_deleted_after_it_has_been_read`, in `crates/api/tests/handlers/newer_fields.rs`, reads and deletes such an object.
