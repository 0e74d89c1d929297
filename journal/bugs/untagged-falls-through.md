# `untagged-falls-through`: an older build can read one untagged variant as another

**Narrowed, and still open.**

## How it showed

An untagged enum has `Armed { a, sword }` and then `Plain { a }`. A newer build renames `sword` to `weapon`. The older build read an armed item as a plain one. The stored value was kept, and a change
to it was `outdated`, but the task could act on the wrong answer.

## Cause

Serde takes the first variant that fits, and says nothing of those that did not. The bytes are the same as if `Plain` had been given a field, which must stay readable.

## Fix

Serde also takes a field's number for its name. So the unknown value is tried under each number (`has_field_for` in `schema/trials.rs`). If the type then reads all that it read before, and more, the read is `wrong_type`.

That finds a rename of one of the variant's own fields. It does not find a variant that fails for another reason: a change inside one of its fields, two renames at once, or a rename in a variant that flattens a struct,
where numbers are ignored. No trial can make up a value that such a variant would accept. To refuse every unknown field in an untagged enum would cure it, but the runtime cannot tell such an enum from a struct
inside a tagged one, and an added field must be readable in both. So give the object a new version when an untagged variant changes in any other way than by a new field.

The same advice covers what is left of [`twins-share-trials`](twins-share-trials.md). Two variants with the same fields and types, which only a `deserialize_with` tells apart, look like one to us. If one reads a name through an alias, and
the other's default equals the stored value, a rename in the other goes unseen. A trial for each item would cure that, but would refuse any object with more than about 4,000 items that are read through an alias.

**Two fixes are left to try.** Both are from reading, and neither has been built.

- Serde drops the errors of the variants that did not fit, but makes them with the deserializer's own error type. With a type of ours there, we would see them. If they differ when the unknown field is taken out,
  an earlier variant knows that name, and the read can be refused. That would catch a change further in, and a rename in a flattened struct only if serde makes the same difference there.
- Twins could have a trial for each item while the budget lasts, and be refused or share one only beyond it.

## What it cost

A field that is added to an untagged variant is `wrong_type` for an older build, if its value would complete an earlier variant. Each kind of unknown field out of sight takes 2 trials in a tagged variant, and 10 or more elsewhere. That [can use up the trials](added-field-refused.md).

## Tests

In `crates/api/tests/handlers/changing_types.rs`. `a_rename_does_not_turn_an_untagged_variant_into_another` failed before the fix. `a_rename_further_in_does_not_turn_an_untagged_variant_into_another` and
`untagged_twins_that_only_a_function_tells_apart_share_no_trial` are expected to fail.
