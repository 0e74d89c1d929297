# `moved-field-becomes-zero`: a field that moved into a new struct was read as zero, and then lost

Found by an AI model that tested the system and had not written it.

## How it showed

`Player { gold: 500 }` became `Player { #[serde(default)] purse: Purse { gold } }`, with a raised revision and no new version. The purse was read as empty, and the next write lost the 500. A value of format 6 needs no raised revision.

## Cause

A struct's own tag looks like an unknown field. To spare it, the refusal of a rename was overruled if every name was written as often as it was stored, anywhere in the value. So the new `gold` made up for the old one.
The same count decided whether an unknown field is kept, in a value that changes as it is read.

## Fix

Names are counted for each place in the value (`dropped_name` in `schema/unknown.rs`). All items of a set are one place.

## What it cost

Such an object now gives `wrong_type`, as the manual says. What has been overwritten is only in backups.

## Tests

`a_field_that_moves_into_a_new_part_is_refused_and_not_read_as_zero` and `an_unknown_field_is_kept_though_its_name_is_added_elsewhere_and_the_value_changes_as_it_is_read`, in `crates/api/tests/handlers/revisions.rs`, failed before the fix. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix reports this.

Eighteen objects from 298533c1 were read by a release that had moved their gold into a new struct, with and without a raised revision. All 36 tasks gave `wrong_type`. After a rollback of the first, each object still had its 500 gold.
