# `loss-offset-by-a-gain`: a write dropped an unknown field, if a field of that name was filled in nearby

**Fixed** by [a declared revision](../130-a-declared-revision.md).

## How it ended

Between builds, names are no longer counted. Each stored part must come back in its own place, and only the items of a type that is a set may change places. A build's own values are not compared, so they are never frozen for it.

Tests, in `crates/api/tests/handlers/revisions.rs`: `a_list_that_is_read_as_a_tuple_keeps_its_items_in_their_places` and `a_set_that_merges_pads_and_adds_items_as_it_is_read_is_refused`, which are the two losses that were left, and `a_lost_field_is_not_made_up_for_by_one_of_its_name_that_another_item_gains`.

The rest of this page is from before that. Most of the files and tests that it names have gone.

## How it showed

While [`renamed-out-of-sight`](renamed-out-of-sight.md) was being fixed. A newer build moves `level` from the variant `Belt` to the variant `Ring`, and stores a list with one of each. The older build changed another field of
that object, and the ring's level was gone.

## Cause

To see whether a part would lose anything, each name was counted in what is stored and in what the type made of it. The belt was given a `level` of zero, so the counts were equal.

## Fix

If they are, names are counted again for each kind of map (`schema/offsets.rs`). A map is known by the keys and the places in tuples that lead to it, and by the names and plain values that the type has left alone in each item of a collection that it is in, such as a tag. That does not depend on the order of a set.
Where that leaves a doubt, as when a value was converted, the type is asked (`schema/sifting.rs`). The structs in each place are grouped by their stored names and tag, and it reads one group at a time. Each must come back with all its names.
If it cannot read a group alone, it is given the whole with nonsense under one of the group's names, and must mind that.

One struct that minds could hide another that does not. So each is also given alone, with and without the nonsense. That read fails, but only after the item has been read, so the type's complaints show which items are read alike.
Each such class then gets the nonsense in the whole. A name that any struct ignores is taken for lost.
The same goes for a collection that comes back with more or fewer items when it is read in part, or has items even when it is given none. There, only the names that some struct of the same tag is written without are tried, unless the struct itself may be skipped.

Only a *blend* clears such a name (`schema/blend.rs`). The items that are stored without it make way for those that the type has written without it, and the type must make the same of that as of what is stored.
Those items have nothing more to gain, so every name that comes back is one that was stored, unless the type adds items of its own. That holds however a variant treats its field. The blend is tried in the stored order and in the written one.
To find an added item, those that have come back with the name, and are not stored just so, are left out: all at once, and if the collection merges or refuses that, one by one. None may come back. If more than 16 would have to be tried one by one, the doubt stays.
There is none if the collection has gained the name, has changed its length, is a tuple in another variant, or is in an item of a list whose other parts differ from what came back in its place. Then the doubt stays, and the field is frozen.

## What it cost

Six more walks over such a part, only when it differs from what the type writes. A type that converts its maps into another shape may have a field frozen that has lost nothing.

One more small read for each group. A collection that cannot be read in part is read twice more for each field that only some variants have. If that does not clear it, it takes two small reads for each item. To change 500 such items took 25 to 34 ms in a debug build, against 11 to 14, before there were blends.
If the game's own visitor then counts the items before it reads any, or two such collections share a tuple, the whole is read for each item. With hundreds of them that may be [a runaway](comparison-runs-away.md).

To look for added items takes up to 17 more reads for each name that a blend would clear.

Some collections are now [frozen that have lost nothing](#what-is-left), and could be changed before. No encoding changed.

## Tests

In `crates/api/tests/handlers/changing_types.rs`. `an_unknown_field_is_kept_though_a_field_of_its_name_is_missing_elsewhere` failed before the fix. So did `an_unknown_field_is_kept_though_its_variant_and_another_have_traded_their_sets_of_names`.
`a_set_that_comes_back_in_another_order_has_lost_nothing` and the test before it guard against freezing too much.

## Attempts to break it

Its code was read, and sets of 6,000 items in another order were read with unknown fields in each. No new case of a write was staged.

**A second attempt broke it.** The first fix took a drop for a change of order whenever the same set of names turned up elsewhere. That is just what happens if the ring and the belt have the same other fields. The level was lost in all six shapes that were tried:
two structs side by side, a tuple, and lists and sets of enums with and without a tag. The fix above is the second. Its first form relied on numbers that the type converts, and froze a set that had lost nothing.
A tuple whose lost value was the other part's default still looked like a set in another order, so the writer's notes now say which lists are tuples.

**A third attempt broke that.** In a set of untagged variants which had changed its order, the level was lost in all four shapes where no plain value of its own map, or of one above, told the ring from the belt: they differed in the name of a list, in what a list held,
in a field beside the struct with the level, or in a part of a tuple. So a map is now known by all that was left alone in each item that it is in, at any depth.
`an_unknown_field_is_kept_in_a_set_of_untagged_variants_though_another_variant_is_given_one_of_its_name` failed before.

Then 40,000 random nested `HashSet`s of eight such variants were changed. Each of the 9,351 changes that would have lost a level was refused, about 3,000 of them already at the read, and no other was.

**A fourth attempt broke it again,** with two items that only a converted value tells apart: tags that are both read through an alias, or a whole number that is read as a float. In a reordered set, the ring without its level looked just like the belt as it was stored.
No comparison can tell, so the type was asked. Where some value was converted, it read the object again for each name that only some items have, with just those items. None was left to gain the name, so a loss showed.
`an_unknown_field_is_kept_in_a_set_whose_items_only_a_converted_value_tells_apart` failed before, and `converted_items_that_have_lost_nothing_can_be_changed` guards against freezing too much.

Of 20,000 random objects with such sets, alone, in sets and in tuples, 9,657 had a level to lose. Before, 2,402 changes lost one. The fix as first built still let 56 through, where a neighbouring set had no level and gained one. Now none is lost, and no other change is refused.
To change 89 KB of tagged variants whose floats had been widened took 100 ms in a debug build, against 60.

**A fifth attempt broke that in both directions,** so the type is now asked by groups, and not by names.

- The level was lost beside a struct with 130 names, since only 128 were tried; where the items held other structs with a `level`; in a set that must have two items; and where another variant had a tuple under the set's name.
  `an_unknown_field_is_kept_among_converted_items_whatever_is_around_them` failed before.
- That tuple also made the set pass for one, and froze **a build's own** `HashSet` for good: `a_set_is_told_from_a_tuple_that_another_variant_has_under_the_same_name`.
- A tree whose empty lists are skipped was frozen once a tag had an alias. So was a reordered set whose items held converted values further in, by a comparison of places that now only raises a doubt:
  `a_list_that_is_skipped_when_empty_or_padded_or_of_a_least_length_has_lost_nothing`.
- Each name took its own walks. To change 104 KB of thirty variants with aliases took 161 ms in a debug build, and now 42: `converted_items_are_not_decoded_again_for_each_of_their_names`. A tree that is 200 deep took 431 ms, and now 136.

Then 40,000 random trees of sets, tuples and maps were changed, of tagged variants and again of untagged ones.

| | had a level to lose | lost it before | and now | frozen for nothing before | and now |
|---|---|---|---|---|---|
| tagged, with aliases | 8,626 | 9 | 0 | 5,174 | 0 |
| untagged, with whole numbers read as floats | 7,902 | 23 | 0 | 390 | 0 |

Of the untagged ones, 2,170 that had nothing to lose were `wrong_type`, before and after. Such a change to an untagged enum needs a new version.

**A sixth attempt was aimed at games with one build.** 4,000 random objects were each changed three times and read back. They held enums of every tagging, `HashSet`s, `HashMap`s, tuples, skipped and flattened fields, `Ref`s, NaN, and ids that are made from strings. None was refused or misread.

But a `deserialize_with` that took the second item of a list, and capped a number in it, panicked when it was given one group alone. A build's own task was refused as `panicked`.
Such a panic now only means that the group cannot be read alone: `a_conversion_may_panic_at_a_list_that_the_game_never_stores`, whose case failed before.

**A seventh attempt was aimed at that change.** Its test failed without it. With a conversion that panics unless it has three items, an unknown level was still kept. By reading, the panic leaves nothing behind in the thread.
But the trials of [`renamed-out-of-sight`](renamed-out-of-sight.md) also shorten lists. With an added field or an alias in such a list, any task that read the object was refused as `panicked`.
That panic now counts as an error would, and a longer list is tried: `such_a_conversion_reads_an_alias_and_loses_no_unknown_field`, whose cases failed before.
Another AI model tried that change with the case below, and a set that panics where it gave an error. The level is lost with and without the change, so that is no new bug.

**That case stayed open for a while.** A set must have three items, which are untagged and told apart through aliases: a belt with no level, a belt with one, and a ring with one, which this build does not know.
The last two were one group, and the belt hid the ring. To read the whole for each struct kept the level, but took 384 ms for 500 items, so they are now sorted by their complaints. These failed before:

- `an_unknown_field_is_kept_among_untagged_variants_that_cannot_be_read_in_part` and `an_unknown_field_is_kept_among_untagged_variants_whose_set_panics_when_read_in_part`
- `a_set_that_cannot_be_read_in_part_is_frozen_if_and_only_if_it_would_lose_a_field`, a property test in `exactness.rs`. It showed the same loss in structs inside *tagged* variants.
- `a_large_set_of_that_kind_is_not_read_again_for_each_item`

That property test passed 20,000 cases, as did `such_a_set_that_a_build_has_written_itself_is_never_frozen`.

**That cure made a build's own objects slow.** Another AI model staged two shapes, each with one value that is capped as it is read. A set of 300 that is counted first took 137 ms to read, against 6, and a tuple of two such sets took 654 ms, against 22. Both grew with the square of the size.
One more read now asks first whether any item could have gained the name: `nor_is_one_whose_items_cannot_be_read_alone` failed before. If one could, it is [still that slow](comparison-runs-away.md#what-is-left). The cure was kept, since a lost field is worse.
The first form of that shortcut lost a field: `an_unknown_field_is_kept_though_a_bare_number_becomes_a_struct_with_one_of_its_name`.

**So did its second form,** which another AI model broke. A belt that falls back on its default ignores nonsense, and so seemed unable to gain a level. That takes a field that swallows errors, or an older form of the variant behind `#[serde(from)]`.
It is now also given a level that the type is known to read. To find one takes a read for each halving of the group, so seven for 100 items. `an_unknown_field_is_kept_though_the_variant_that_gains_one_falls_back_on_a_default` failed with the shortcut, in both shapes, and passes without it too.

**An eighth attempt broke that form (`65ebcb87`),** by an AI model that had not written it. The level was lost in each of these, whose tests failed before:

- A third variant gains it, and falls back on its default for the value that was tried: one that is too large for it, or is the default. `an_unknown_field_is_kept_though_a_third_variant_gains_one_and_would_ignore_the_seconds`
- With two variants, the belt that gains it is one whose level the game resets. `an_unknown_field_is_kept_though_the_item_that_gains_one_would_ignore_any`
- The set does not fail when it is read in part, but pads itself, comes back empty, or falls back on a default of one item. That did not depend on the shortcut.
  `an_unknown_field_is_kept_in_a_set_that_is_padded_or_emptied_when_it_is_read_in_part`, `so_it_is_in_one_that_falls_back_on_a_default_of_one_item`

No value that is put to an item shows that it cannot gain a field. So the shortcut went, and so did the allowance for what the type's own output ignores. The type is now refused in doubt, and the blend came in.
To refuse in doubt had been built before, and was left out because it froze the set of `a_field_that_one_variant_reads_and_another_only_writes_is_not_taken_for_lost`. The blend clears that one.

Three expected failures now pass: `an_unknown_field_is_kept_though_another_variant_is_given_one_that_it_never_reads`, `nor_is_one_that_no_variant_reads` and `nor_is_one_of_those_in_which_an_item_is_stored_without_a_field`.
Two new property tests failed before, within 20 cases: `no_level_is_lost_however_the_other_variants_treat_theirs` and `nor_are_such_sets_frozen_if_the_build_has_written_them_itself`. They and the two older ones passed 10,000 cases each.

The blend as first built lost a level twice, where items are read by their places: in a tuple that another variant has as a set, and in `an_unknown_field_is_kept_in_a_list_that_is_read_as_a_tuple`.

**A ninth attempt, by another AI model, was aimed at the blend and at ordinary games.** Each case was also run as it was before the blend.

- A list that pads itself, or has a default when empty, was read whole for each name of each group, once it had an alias or a capped number. 500 items with six optional fields took 120 ms, against 7.
  Names that every such struct has are now passed over, and a name's blend is read once for all groups. They take 13 to 44 ms: `a_padded_list_is_not_read_again_for_each_set_of_optional_fields`.
- Such a list with a `skip_deserializing` field was frozen by an alias beside it, and had not been before: `a_padded_list_with_a_field_that_is_only_written_is_not_frozen_by_an_alias_beside_it`. It still is if the variant's own tag is read through an alias too.
- A belt that the game adds as it reads stood in for a ring's lost level, before the blend and with it. A collection that has changed its length now has no blend: `an_unknown_field_is_kept_though_the_game_adds_an_item_that_has_one_of_its_name`.

**A tenth attempt, by another AI model, was aimed at those three changes,** and at a loss that the blend had caused.

- The first of them lost a level in a padded list, if the ring's struct is skipped when it is written. No written struct then lacks the name. Now every name of such a struct is tried:
  `an_unknown_field_is_kept_in_a_padded_list_though_its_struct_is_not_written_again` failed before. By reading, the kept verdicts depend on no group, and the check of lengths only refuses more.
- That check missed an added belt if two rings merged. Where the set also refused to be read in part, and no stored item read a level, that case had been frozen before the blend.
  Added items are now looked for: `so_it_is_if_its_own_item_is_merged_with_another` failed before. `so_it_is_if_no_item_reads_a_level_or_the_added_one_is_a_twin` has the case that had been frozen.

**An eleventh attempt, by another AI model, was aimed at those two changes (`e187a803`),** and found no new bug. Their three tests fail without them.
1,200 random objects were read and changed in each of nine ordinary shapes: lists, sets and maps of derived variants, tagged, untagged or flattened, with aliases and with defaulted, skipped and unread fields.
None was misread or lost a level, and none that the build had written itself was refused. In eight shapes the refusals and the most decodings were as at `8199f8dd`. In a `HashSet` of untagged variants both vary with its order: 188 refusals against 189, and up to 121 decodings for each item against 72, or 180 against 180 with other objects.
It also staged [a second loss](#what-is-left), which had been suspected. That is there at `8199f8dd` too.

## What is left

The tests are in `exactness.rs`, and are expected to fail.

**A loss.** The game's own function reads a list by its places, as a tuple, and writes it as a collection. One item is stored with a level that it does not know, and is *exactly* what another comes back as, once that has been given its default level.
That is just what a set in another order looks like, so the first glance passes it. It did before the blend too: `so_it_is_if_its_item_is_just_what_another_comes_back_as`.
**To doubt every list whose items have changed places was built,** with no blend for a name that a whole group ignores. That kept the level. But it froze a build's own sets again, so that `nor_is_one_that_no_variant_reads` and the property test of such sets failed.
And each `HashSet` of variants was compared name by name, which has [run away](comparison-runs-away.md) before: `small_hash_sets_of_different_variants_take_no_careful_pass` failed. So it was left out.
The reader cannot pick out the lists to doubt: it is not told that one is read by its places, if that happens inside a tagged enum or in the game's own visitor.
Write the list as a tuple too, or give the object a new version.

**A second loss.** The game's own function adds a twin of a converted item that has a level, and pads its set with items that have none. A ring loses its level and merges with another, so the twin stands in for it.
The read that leaves all suspects out leaves out the twin's source too, and the padding hides that the set has shrunk: `so_it_is_if_the_set_that_adds_a_twin_also_pads_itself`. Give the object a new version.
Three cures were built. Each kept that level, and each made padded lists without any twin [run away](comparison-runs-away.md) again, so all were left out. A list of 100 is allowed 30 decodings for each item by `a_padded_list_is_not_read_again_for_each_set_of_optional_fields`.

- To drop that read, and always leave the suspects out one by one, took 150 in that test.
- To leave them out by halves as well, so that any two are parted once, took 69.
- To trust that read only if repeated items come back as often passed that test. But a padded list that merges its items took 102, against 22. And the level was still lost in a list that is padded with copies of the merged ring.

**A false refusal.** It takes a collection that cannot be read in part, or pads itself or has a default when it is, a converted value, and an item that ignores its field: one that is written but not read, or that swallows errors and holds its default. If there is [no blend](#fix), or it is a set in which more than 16 items with that field change as they are read, the collection is frozen. Nothing is lost, and a new version frees it.
That can be a build's own object: `nor_is_one_in_a_list_whose_item_has_another_converted_value`. **Its case could be changed before the blend.** The cure was kept, since a lost field is worse, and the same set outside a list is no longer frozen.
