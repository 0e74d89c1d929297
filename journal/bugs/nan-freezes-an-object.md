# `nan-freezes-an-object`: after a rollback, an object with a NaN could not be written

Found by an AI model that tested the system and had not written it.

## How it showed

A release added a field to `archer.aim`, where an accuracy of 0/0 was stored. After a rollback, a task that changed only `gold` was `outdated`, for "changing `aim`".

## Cause

A part that has an unknown field is kept if the task leaves it alone. That was judged by `==`, and NaN is not equal to itself. For the same reason, a change from 0.0 to -0.0 was lost in silence.

## Fix

The encoded bytes are compared (`schema/unknown.rs`).

## What it cost

Nothing that we noticed.

## Tests

In `crates/api/tests/handlers/rebuilds.rs`, `an_older_build_changes_a_field_beside_any_value_that_it_has_to_keep` has NaNs among its 600 seeded values. It failed before the fix, as did `a_change_of_a_zeros_sign_in_a_part_that_is_kept_is_refused_and_not_lost`. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix reports this.

Eighteen objects held NaNs of both widths and -0.0 in a hash map, whose values then gained a field. After a rollback on a real cluster, all 18 were read. All 12 that the newer build had written took a write beside that map.
