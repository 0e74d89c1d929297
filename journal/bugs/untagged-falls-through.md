# `untagged-falls-through`: an older build can read one untagged variant as another

**Fixed where the stored bytes show it.** Two forms stay open, and [no reader can cure either](#what-cannot-be-cured).

## How it showed

An untagged enum has `Armed { a, sword }` and then `Plain { a }`. A newer build renames `sword` to `weapon`. The older build read an armed item as a plain one. The stored value was kept, and a change
to it was `outdated`, but the task could act on the wrong answer.

The first fix found that one rename. It missed a change inside `sword`, a widened number, two renames at once, and a rename in a variant that flattens a struct. And two variants that only a `deserialize_with` tells apart
[shared a trial](twins-share-trials.md), so that one's alias hid a rename in the other.

## Cause

Serde takes the first variant that fits, and says nothing of those that did not.

## Fix

Serde drops the error of each variant that it passes over, but makes it with the error type of whoever supplied the value. The reader now supplies a type that keeps a log (`schema/complaints.rs`). So it knows whether any
variant was passed over, and a trial shows what those variants make of a name. An unknown field is `wrong_type` in two cases (`has_rival` in `schema/trials.rs`).

- A variant that was passed over knows its name.
- Those variants know every name that was read, and one of them has failed on a value, or lacks a field of the kind of the unknown value. A variant that flattens a struct hides what it knows, and is taken to know all.

Where a variant was passed over, structs share a trial only if they are in the same place in the type. The trial of an alias inside an untagged enum holds only for items with the same names and kinds of values. If some variant has failed on a value, it may be a twin, and the trial holds only for exact copies.

Our guess was to compare the errors with and without the unknown field. That would miss a variant which fails on a widened number before it comes to the field. So the name goes first, with nonsense for its value.

## What cannot be cured

In each of these, one reader gets the same bytes from two writers, and must read the one and refuse the other.

| the reader | must read | must refuse | both store |
|---|---|---|---|
| `Plain { a }` | `Plain { a, spell }`: a field was added | `Magic { a, spell }`, a new variant before `Plain` | `{"a": 1, "spell": 7}` |
| `Slot(u8), Id(u64)` | its own `Id(300)` | `Slot(300)`, from `Slot(u16), Id(u64)` | `300` |

The first stands for any change that gives the bytes of an added field, such as a rename with a change of type. The second stands for any that gives just what a later variant stores, such as a new variant of an enum where the next takes any string.

**No reader can tell them apart.** To refuse both would give up added fields in the first row, and a build's own objects in the second.

**Nor does serde tell a writer what is needed.** It gives a serializer neither the name nor the number of an untagged variant. In the first row, the two writers make the very same calls to it, and each reads its value back with its first variant.
In the second, the writer could store that its first variant fitted. But so would an older build that has only `Id(u64)`, and that 300 must be read as an `Id` once `Slot` has been added.

That falls short of a proof for writers. One could count its variants, by the complaints that nonsense draws, and store the count with the number of the one that fitted. That would tell both rows apart. But it takes a trial for each such value on every write,
and a new encoding that today's builds could not read, and it does nothing for what is stored already. We did not build it.

So give the object a new version when an untagged enum changes in any other way than by a new field.

## What it cost

- An older build gives `wrong_type` for a field that was added to an untagged variant, in the two cases above. A field that is added to the first variant, or to one that reads a name which no earlier one has, is read unless its own name is an earlier one's.
- An object with more than about 4,000 different items that are read through an alias inside an untagged enum is `wrong_type`, if another variant fails on one of their values, or takes them too. It needs a new version.
- An added field is `wrong_type` to an older build if its struct is made from JSON, or from another value that was read first.
- One write of a thread-local for each variant that is passed over. No encoding changed, and an object that holds just what its type writes has no trials.

## Tests

In `crates/api/tests/handlers`. `an_older_build_neither_misreads_nor_spoils_an_untagged_enum_that_has_changed`, in `untagged.rs`, is a property test. Six builds write random items of seven variants in five containers. The first build must
give the right answer or refuse, and its writes must lose nothing. It failed before the last fix, as did these in `changing_types.rs`:

- `a_rename_further_in_does_not_turn_an_untagged_variant_into_another`
- `untagged_twins_that_only_a_function_tells_apart_share_no_trial`
- `an_untagged_enum_gets_no_answer_from_a_struct_like_its_variant_elsewhere`

`a_rename_does_not_turn_an_untagged_variant_into_another` failed before the first. The two rows above are expected to fail, and each test reads the one writer before it tries the other:
`a_new_untagged_variant_is_told_from_an_added_field` and `a_widened_untagged_variant_is_told_from_a_later_one_that_is_stored_alike`.

## Attempts to break it

The property test found a false refusal in the fix as first built: the complaints about a tuple's second item were held against its first. And at first each different item with an alias had its own trial, so that the newer build refused 5,000 of them: `an_alias_is_read_in_any_number_of_untagged_variants_that_have_no_twin`.

It also found a wrong answer that the fix had left. In a set, the item that fell through was compared with a neighbour of its true variant, and so seemed to have lost nothing. Where a variant was passed over, a name that is
lost somewhere is now tried in each item that does not come back exactly as it was stored: `an_untagged_variant_that_falls_through_in_a_set_is_not_mistaken_for_its_neighbour`.

The property test itself was wrong once. It had the first build swap two items that differ only in an added field, which to that build is no change, and then expected them swapped.

A second person then tried some twenty cases by hand, and got two kinds of wrong answer. Both are fixed, and their tests failed before.

- A variant that flattens a struct had a number of its own widened and another field renamed. It failed on the number before it showed any other name, and so was no rival. Now a variant that ignores numbers for names, and fails on a value of the map, is one:
  `a_flattening_variant_whose_own_number_is_widened_beside_a_rename_does_not_turn_into_another`.
- Behind a `deserialize_with` that goes through `serde_json::Value`, a renamed `Option` was read as `None`, and a changed variant as the next. JSON asks for its keys as strings, so they were not known to be out of sight. It also fails on nonsense under any name, and its
  complaints cannot be overheard. Such a struct is now found by a trial with a name that nobody has, and only an alias is let through: `a_rename_is_not_misread_by_a_type_that_is_made_from_json`.
  A type that is made from a typed map, or from JSON in a string, is still not looked into. That was only read.

Nested untagged enums whose outer variant fails first, and a widened number in the flattened struct itself, were refused or read rightly. The proof for readers holds. The one for writers claimed too much, and has been corrected.
`make test` now fixes the seed of every property test. With another seed, this one and that of `renames.rs` passed 8,000 cases each.
