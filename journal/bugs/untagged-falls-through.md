# `untagged-falls-through`: an older build can read one untagged variant as another

**Fixed** by [a declared revision](../130-a-declared-revision.md), but for one rule of use: the same bytes with a new meaning need a new version.

## How it ended

A build now refuses another build's value unless it would write all of it back. So a new variant, or one with a renamed or widened part, is `outdated`, and is not read as a later variant with less in it. The price is that a field which was added to an untagged variant is `outdated` too, since the bytes are the same.

`Slot(300)` and `Id(300)` are both `300`, and each build writes back just what was stored. Nothing is lost, and no reader can tell. That is specified: [such a change needs a new version](../../docs/game/changing-types.md#when-an-older-build-meets-newer-data).

Tests, in `crates/api/tests/handlers/revisions.rs`: `an_untagged_variant_that_is_new_or_has_changed_is_not_read_as_a_later_one`, whose first case was an expected failure, and `the_same_bytes_with_a_new_meaning_are_told_apart_only_by_a_version`.

The rest of this page is from before that. Most of the files and tests that it names have gone.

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

So give the object a new version when an untagged enum changes in any other way than by a new field.

## A mark from the writer was built, and failed

A writer can learn more than it is told, by reading its own value back. We built three forms of that, in about 100 lines. Each put a mark in front of the object's bytes, and a reader that came to another mark gave `wrong_type`. An object without a mark was read as before.

- **Digest.** A hash of the complaints that the value draws.
- **Count.** For each outermost untagged value: its place, how many complaints it draws, and how many nonsense draws there. That is which variant of how many.
- **Lenient count.** The same, but a reader with more variants than the writer does not mind.

They were run on the tests in `crates/api/tests/handlers` and on twenty pairs of builds. Wrong outcomes are in bold.

| the writer | the reader | today | digest | count | lenient |
|---|---|---|---|---|---|
| the two rows above | | **misread** | **misread** | refused | refused |
| `Magic { a, spell }, Plain { a }` | `Plain { a }, Coin(u8)` | **misread** | **misread** | **misread** | **misread** |
| `Gems(5)` of `Gems(u8), Gold(u32), Name(String)` | `Gold(u32), Name(String), Flag(bool)` | **misread** | **misread** | **misread** | **misread** |
| `Id(5)` of `Id(u8), Slot(u64)` | `Slot(u8), Id(u64)` | **misread** | **misread** | **misread** | **misread** |
| `Plain { a, spell }` | `Magic { a, spell }, Plain { a }` | **misread** | **misread** | refused | **misread** |
| `Plain { a }` | `Plain { a }, Coin(u8)` | read | read | **refused** | read |
| the same | an upgrade function from that | read | read | **refused** | read |
| `Plain` of `Plain { a }, Coin(u8)` | `Plain { a }` | read | read | **refused** | **refused** |
| `Plain` of `Plain { a }, Coin(u8)` | `Coin(u8), Plain { a }` | read | read | **refused** | **refused** |
| `Plain { a, price }`, where `price` is untagged too | `Plain { a }` | read | **refused** | **refused** | **refused** |

The digest cures neither row, and fails the property test by a false refusal. The counts pass both expected failures and the property test. **But they are no cure.** They miss a variant that comes as another goes. And no mark can do better in the third and fourth lines: the name of a
variant that holds one value never reaches a serializer, a deserializer or a complaint. In the fourth, the writer does exactly what the reader itself would do to store `Slot(5)`.

**And they are worse than the bug.** It takes a change that [needs a new version](../../docs/game/changing-types.md), and a value that fits two variants. A count makes a build that has only appended a variant refuse every object that holds that enum, for good. The lenient one does so to the older build,
during each such deploy and after going back. Both refuse an added field of an untagged type, which we promise to read: serde does not say where one variant's complaints end, so an inner enum's count as the outer's.

There was more, which further work might have mended.

- A build that does not know the field around the value kept that field and dropped its mark, and the next reader was wrong again.
- An enum with `#[serde(expecting)]` was not recognised, and got no mark.
- A list of 1,000 small numbers grew from 1 KB to 13 KB. As built, it took 70 ms to write instead of 0.1, since the whole was decoded for each part, and so objects over 20 KB were not marked.
- Each extra decoding is one more value to drop, and the test of panics in `Drop` aborted. The rest of `attempts.rs` was therefore skipped. Two tests that take stored bytes for plain MessagePack failed, and one that counts decodings.

From reading only: deltas and backups copy bytes, and watches go through the type, so none would mind. The console and `get` would show the mark unless they were taught it. It would be in collections' values and timers' arguments too. It needs a new `FORMAT`, and does nothing for what is stored already.

None of it was kept, and we know of nothing else to try, short of forbidding untagged enums.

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

A second AI model then tried some twenty cases by hand, and got two kinds of wrong answer. Both are fixed, and their tests failed before.

- A variant that flattens a struct had a number of its own widened and another field renamed. It failed on the number before it showed any other name, and so was no rival. Now a variant that ignores numbers for names, and fails on a value of the map, is one:
  `a_flattening_variant_whose_own_number_is_widened_beside_a_rename_does_not_turn_into_another`.
- Behind a `deserialize_with` that goes through `serde_json::Value`, a renamed `Option` was read as `None`, and a changed variant as the next. JSON asks for its keys as strings, so they were not known to be out of sight. It also fails on nonsense under any name, and its
  complaints cannot be overheard. Such a struct is now found by a trial with a name that nobody has, and only an alias is let through: `a_rename_is_not_misread_by_a_type_that_is_made_from_json`.
  A type that is made from a typed map, or from JSON in a string, is [still not looked into](converted-by-hand.md).

Nested untagged enums whose outer variant fails first, and a widened number in the flattened struct itself, were refused or read rightly. The proof for readers holds. The one for writers claimed too much, so their cure was built.
The property test and that of `renames.rs` passed 8,000 cases each, and later 300 runs each on random seeds: 76,800 and 14,400 cases. The three in `models.rs` passed 300 runs too, and the store's twelve passed 256,000 cases each.
So no seed is fixed. One that fails prints its least input, and a line that replays it from the file that it names.
