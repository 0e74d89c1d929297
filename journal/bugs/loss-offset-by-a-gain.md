# `loss-offset-by-a-gain`: a write dropped an unknown field, if a field of that name was filled in nearby

## How it showed

While [`renamed-out-of-sight`](renamed-out-of-sight.md) was being fixed. A newer build moves `level` from the variant `Belt` to the variant `Ring`, and stores a list with one of each. The older build changed another field of
that object, and the ring's level was gone.

## Cause

To see whether a part would lose anything, each name was counted in what is stored and in what the type made of it. The belt was given a `level` of zero, so the counts were equal.

## Fix

If they are, the two are also compared place by place (`offset_loss` in `schema/unknown.rs`). A map that has come back with fewer names freezes its field, unless the same set of names has turned up elsewhere, as in a set that is in another order.

## What it cost

Three more walks over such a part, only when it differs from what the type writes.

## Tests

In `crates/api/tests/handlers/changing_types.rs`. `an_unknown_field_is_kept_though_a_field_of_its_name_is_missing_elsewhere` failed before the fix. `a_set_that_comes_back_in_another_order_has_lost_nothing` guards against freezing too much.

## Attempts to break it

Its code was read, and sets of 6,000 items in another order were read with unknown fields in each. No new case of a write was staged.
