# `left-out-field-passes-check-release`: `check-release` passed a release that leaves an old field out

Found by an AI model that tested the system and had not written it.

## How it showed

A release only put `default` and `skip_serializing_if` on two old fields, and `check-release` said that no type had changed. After the rollback a pet was `wrong_type`, and a shield's health of 100 was read and stored as 0.

## Cause

Fields that may be left out were looked at only beside a new field.

## Fix

An old field of the object's own that may now be left out is "not known", unless both builds surely fill in the same zero (`cli/release/compare.rs`).
Further in, serde's attributes cannot be seen. But a field needs a default to be left out, and a probe can find that. So a field there that gains one is "not known" too.

It still does not see a default that changes its value, or one that an `Option` further in gains. The manual says so. A zero that has been stored cannot be told from a real one, so nothing heals.

## What it cost

A release that only gives a nested field a default no longer passes, though it may be harmless.

## Tests

`an_old_field_that_may_now_be_left_out_is_safe_only_if_both_builds_fill_in_its_zero` failed without the fix. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix tried. It was tried with 14 types in which an old field gains a default and may be left out. The check named 10, among them newtypes, a variant's field and fields after a reference or a timer. It missed a nested field after a tagged enum, a `try_from` type or a `Queue`, and one in a tuple struct, and exited with 0. In the first two a rollback then stored 0 for 100, in 4 of 4 runs (left-out-field-hides-behind-an-enum).
