# `renamed-out-of-sight`: where serde hides a struct, an older build could read a renamed field as left out

It is what was left of [`renamed-option`](renamed-option.md). **Fixed,** at the price of [more refusals](skipped-looks-renamed.md).

## How it showed

A variant of a `#[serde(tag)]` enum has `sword: Option<u8>`, with `skip_serializing_if`. A newer build renames it `weapon`, with an alias. The older build read a stored weapon as no sword.
The stored value was kept, and a change to it was `outdated`, but the task could act on the wrong answer. Untagged enums and flattened structs did the same. So did a field whose
default is a string, a list or a struct that is not empty.

## Cause

Serde copies such a value into a buffer of its own, and the type reads it from there. So the runtime never learns the names of the type's fields. It can only compare what is stored with what
the type writes. The first fixes looked for signs of a rename, and accepted the value if they found none, or had no time left to look.

## Fix

The burden is now the other way round (`schema/misread.rs`). The reader notes which stored names went out of its sight. Each of those that is not written again needs one of two proofs, or the read is `wrong_type`.

- **Its struct lacks no field.** Serde tells a serializer of each field that it skips, and the writer notes them. It does not for a flattened struct or variant, so those never have this proof.
- **Its struct reads the name.** That is found by trial (`schema/trials.rs`): the value is decoded with that name added twice, and with nonsense for its value. Long lists and strings are left out, so a trial is cheap in a large object too.

Structs share a trial only if they have the same name, tag and fields, and the stored value has turned up in the same field. If it has turned up nowhere and there is no tag, the values must be the same too.

No rule could let a flattened struct have unknown fields. One with a skipped `sword` and one with no `sword` make exactly the same calls to serde until that name is stored.

## What it cost

These are now `wrong_type`. Nothing is lost, and listing the unknown field in the type makes the object readable.

- Any unknown field in a flattened struct, or in an empty struct that is out of sight. With fc20509 such an object could be read, and that part could not be changed.
- Out of sight, an unknown field beside a skipped one, or beside one that is read through an alias.
- An object that needs more than about 4,000 trials, or 4 MiB of them. That takes an alias in an untagged enum or a flattened struct, whose values all differ and are converted as they are read. It needs a new version.

No encoding changed. With the first fix, in the dev profile, 720 KB of tagged variants that are all read through an alias took 340 ms of CPU, against 200 ms with fc20509. The last fix was measured once against the first, on 40,000 tagged
variants: 200 ms against 240 with an alias, 180 against 190 with an unknown field, and 160 against 80 with an added one.
So an object near the largest size, of that kind, may need a higher `--handler-cpu-ms` than the default of 250.

## Tests

In `crates/api/tests/handlers`. `no_build_misreads_what_another_has_written` is a property test: four builds read each other's items, in seven shapes and four containers. It also bounds the refusals. It failed before the last fix, as did:

- `a_renamed_field_in_a_flattened_struct_is_not_read_as_one_that_was_skipped`
- `a_renamed_field_is_noticed_behind_three_aliases_in_a_large_object`
- `one_variants_alias_does_not_vouch_for_another_with_the_same_fields`
- `a_renamed_field_is_noticed_inside_a_field_that_is_aliased_or_skipped`
- `a_renamed_field_is_noticed_though_its_new_name_is_missing_elsewhere`

`a_newer_field_is_noticed_however_serde_hides_it` used to demand that a flattened struct with an unknown field be read. It now demands the refusal, and the old demand is [an expected failure](skipped-looks-renamed.md).

## Attempts to break it

The first fix was broken five times.

- A player could use up the trials, with items that skip different fields. `a_renamed_field_is_noticed_behind_items_of_many_shapes` and `a_large_field_that_was_removed_is_gone_over_in_few_passes` failed then.
- The cure for that had all structs with the same fields share their trials, which gave [a new wrong answer](twins-share-trials.md).
- A large object got only three trials, and after those a name was taken to be read.
- Nothing was compared inside a field that was itself aliased or skipped.
- Names were counted over the whole value, so one that was lost here and filled in there went unseen. That could also [lose a field](loss-offset-by-a-gain.md).

What the comparison cannot see, by reading: an untagged enum takes the first variant that fits, which after a rename may be another one, and a type that serializes itself by hand as a map is taken for a map.
