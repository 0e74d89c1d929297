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

- **Its struct lacks no field.** Serde tells a serializer of each field that it skips, and the writer notes them. It does not for a flattened struct, or one that writes itself as a map. Those have this proof only if the fields that they write take up all of their memory. And no field may
  take the value under its number, nor may [an earlier untagged variant](untagged-falls-through.md).
- **Its struct reads the name.** That is found by trial (`schema/trials.rs`): the value is decoded with that name added twice, and with nonsense for its value. Long lists and strings are left out, so a trial is cheap in a large object too.

Structs share a trial only if they have the same name, tag and fields, and the stored value has turned up in the same field. If it has turned up nowhere and there is no tag, the values must be the same too.

A flattened struct with a skipped `sword` and one with no `sword` make exactly the same calls to serde until that name is stored. Only their memory differs, and not even that if the field fits in padding.

## What it cost

These are now `wrong_type`. Nothing is lost, and listing the unknown field in the type makes the object readable.

- An unknown field in a flattened struct that has padding or is an item of a list or a map, or in an empty struct that is out of sight. With fc20509 such an object could be read, and that part could not be changed.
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

`a_newer_field_is_noticed_however_serde_hides_it` demands that a flattened struct with an unknown field be read. For a while it demanded a refusal, and it is now as it was in fc20509.
With padding, that demand is [an expected failure](skipped-looks-renamed.md).

The property test had a bag for each of its 28 types, and took 175 s of processor time to compile. With one bag for all it takes 48 s, and has the same cases.

## Attempts to break it

The first fix was broken five times.

- A player could use up the trials, with items that skip different fields. `a_renamed_field_is_noticed_behind_items_of_many_shapes` and `a_large_field_that_was_removed_is_gone_over_in_few_passes` failed then.
- The cure for that had all structs with the same fields share their trials, which gave [a new wrong answer](twins-share-trials.md).
- A large object got only three trials, and after those a name was taken to be read.
- Nothing was compared inside a field that was itself aliased or skipped.
- Names were counted over the whole value, so one that was lost here and filled in there went unseen. That could also [lose a field](loss-offset-by-a-gain.md).

The last fix was broken too. Each of these was seen to fail, and is cured unless it says otherwise.

- [Untagged twins](twins-share-trials.md) still shared a trial.
- After a rename, an untagged enum took [another variant](untagged-falls-through.md). That is cured where the bytes show it.
- A type that writes itself by hand, as a map or as a struct, left out a field without saying so, and its rename went unseen: `a_renamed_field_is_noticed_in_a_type_that_writes_itself_by_hand`. Now only what comes through
  `collect_map` counts as a map, and a struct is asked by number whether it has more fields than it wrote.
- In a set that came back in another order, each item was compared with some other. That hid a rename (`a_renamed_field_is_noticed_in_a_set_that_comes_back_in_another_order`), and refused a field that had only been
  added (`a_field_that_was_added_to_every_variant_is_read_in_a_large_object`). Items are now matched by the fields that the type neither drops nor adds.

On 40,000 tagged variants in the dev profile, these cures took a read from 179 ms to 195 with an alias, from 151 to 178 with an unknown field, and from 155 to 174 with an added one. Each is the best of five, on a crowded machine.
