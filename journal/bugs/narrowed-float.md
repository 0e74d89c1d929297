# `narrowed-float`: an older build rounded a widened float, and stored it so

**Fixed.** The false refusal that was left went with [a declared revision](../130-a-declared-revision.md).

## How it ended

A plain float is still read exactly or not at all. Out of our sight, a number that another build stored and that would be rounded or capped is `outdated`, and a higher revision reads it. There are no more trials. A write is still `bad_value` if a number that it stores comes back as a float near it.

Tests: `a_number_that_would_be_rounded_or_capped_out_of_sight_is_refused` in `revisions.rs`, and the property test in `exactness.rs`.

The rest of this page is from before that. Most of the files and tests that it names have gone.

## How it showed

A newer build widened `gold` from `f32` to `f64`. The older build changed another field, and 1,000,000,031 became 1,000,000,000, and 1e39 infinity.
Likewise an `i128` of -1 was read as the largest `u128`. A review of fc20509 found both.

## Cause

Serde casts any number to the float that is asked for. And MessagePack has no integers of 128 bits, so the encoder writes 16 bytes with no sign.

## Fix

A float is read only if it holds the stored number exactly, and otherwise the read is `wrong_type` (`schema/numbers.rs`). In tagged and untagged enums and in
flattened structs, the rounding is found afterwards, by comparing what is stored with what was understood.

A stored integer of 128 bits whose top bit is set now has a 17th byte, for its sign. One of the wrong sign is `wrong_type`.

An integer that was all there was of an untagged enum called for no comparison. So `Gold(f32)` read a stored 1,000,000,031 as 1,000,000,000, and a change to another field stored that.
Now the reader notes each number that goes out of its sight and that some float could not hold (`schema/rounding.rs`). It is a suspect if its rounding is among what the type writes.
The type then reads the value once more, with other numbers in all the suspects' places. If such a float goes with them, and the number does not come back, it was rounded, and the read is `wrong_type`.
The game's own code may refuse that trial, or limit or merge its numbers. Then the counts decide: the number has gone, and its rounding has appeared, or the trial's has.
If the number is still there, as a default may be, the type is given a neighbour with the same rounding. A game that sees only the float cannot tell the two apart, so the neighbour is lost too. This check freezes nothing and changes no value.

It also runs when a value is read back after a write. With `#[serde(untagged)] enum N { F(f32), I(u64) }`, serde gives any number to the first variant, so `I(1_000_000_031)` used to commit and come back as `F(1e9)`.
Nothing can make serde pass over `F`, since a float takes all that an integer does. So that write is now `bad_value`.

## What it cost

**The encoding of objects and of collections' values has changed,** for a negative `i128` and for a `u128` from 2^127 up. Those that fc20509 stored are read as before, as
the type that is asked for. Replies, arguments and the keys of a `Map` are encoded as before.

A game that has narrowed `f64` to `f32` without a new version used to get rounded values, and now gets `wrong_type` until it adds one. So does one that has changed an untagged variant from an integer to a float, for a number that the float cannot hold.

**An integer that an earlier release stored behind a float variant is now `wrong_type`,** where it was read rounded. Put the integer variant first: it is then read exactly, with no new version.
A conversion that turns an untagged integer into a float on purpose is refused likewise, for a number that it rounds.

A value with an integer beyond 2^24 in an untagged enum, **or with a `Ref` whose name is such a number,** is encoded once more at each read and write, and decoded once more if it seems to be rounded.
That is up to ten times more if a float of just its rounding is filled in. By reading, more than eight such numbers are then `wrong_type` though exact, if the game's own check also refuses their neighbours.
To change 500 KB of 50,000 such references took 16 ms in a debug build, against 13 with smaller names. In a `HashMap` it took 31 ms.
To read 102 KB of tagged variants with an unknown field, in which each `f64` has its rounding beside it, took 34 ms against 22 without the trial. Each is the best of seven, on a crowded machine.

## Tests

In `crates/api/tests/handlers/changing_types.rs`. The first two failed before the fix.

- `a_float_is_never_rounded_to_fit`
- `the_widest_integers_keep_their_signs`
- `the_widest_integers_that_were_stored_without_a_sign_are_read_as_before`
- `an_integer_that_is_all_there_is_of_an_untagged_enum_is_not_rounded_to_fit_a_float`, which was an expected failure
- `nor_is_one_in_a_list_a_map_an_option_or_another_untagged_enum`, which also has an `f64` above 2^53
- `a_large_integer_is_read_as_it_was_written_or_is_not_stored`. It replaces a test which demanded that five writes commit whose integers were then read rounded. They must now be refused.
- `an_integer_variant_that_a_float_variant_hides_is_not_rounded`, `an_integer_is_not_rounded_beside_a_variant_that_takes_bytes` and `an_exact_integer_is_not_refused_once_a_field_has_been_added`, which were expected failures

In `exactness.rs`, `a_number_is_refused_if_and_only_if_it_would_be_rounded` is a property test of one build's own objects, and of two later builds. It passed 20,000 cases. It and the three tests after it failed with the first form of the check.

The first case, in the test kit, now passes.

## Attempts to break it

Most of these are about the first form of the check, which is gone. That offered bytes in the place of up to eight integers, one at a time, and went by the words of serde's complaints.

In a tagged or untagged enum or a flattened struct, the stored integer 1,000,000,031 was still read as the `f32` 1,000,000,000. The comparison now catches integers too:
`an_integer_in_a_tagged_enum_is_not_rounded_to_fit_a_float` failed before. A field that is read there through an alias was suspected, and is refused: `nor_is_one_that_is_read_there_through_an_alias`.

The 17th byte reaches no client, since views and replies are encoded afresh.

**A timer's arguments were still rounded, and lost their signs:** see [timer-misreads-arguments](timer-misreads-arguments.md). A float in an `Option`, a tuple or a map, and a sign in a map's key, were rightly refused.
One refusal is needless: after `u64` has been widened to `u128`, the older build gives `wrong_type` even for a small number, since all are stored as 16 bytes. Nothing is lost.

**The cure for untagged integers refused a build's own objects.** An integer that had been read exactly was tried too, if some float had nearly its value and a `HashMap` had come back in another order. The write was `bad_value` if an untagged enum elsewhere held bytes,
and `panicked` if the integer's own `deserialize_with` panicked at the trial. Nine such integers also used up the trials, and hid a real rounding. Now only an integer that has not come back is tried.
It also missed a rounding beside a variant that is a tuple or an enum. Serde's words for those, and for an array, a `char` and `()`, are now known. These cases failed before:

- `nor_is_one_that_is_read_exactly_beside_a_float_of_nearly_its_value`
- `a_rounded_integer_is_found_among_its_neighbours_and_beside_any_variant_that_takes_no_number`

**Another AI model broke the first of those changes.** A rounded integer seems to have come back if a new field's default has the same value. A price of `u32::MAX` is read as an `f32`, rounded, beside a new limit that defaults to `u32::MAX`.
Without the change that was refused, so the bug was new. If more values have come back than are stored, such integers are now tried too, after the others: `an_integer_is_not_rounded_beside_a_default_of_the_same_value` failed first.
Copies of the integer in other stored fields hid nothing, and an exact integer beside variants with serde's new words was not refused.

**That cure brought the false refusals back,** wherever a default is filled in. A third AI model staged three cases, which all fail with 83ad7280 and pass without it.
Each has an exact `u64`, a float that is its rounding, and a large integer in an untagged enum.

- After a field has been added, the stored object is `wrong_type`, if another untagged enum with a float variant holds bytes. That is `an_exact_integer_is_not_refused_once_a_field_has_been_added`.
- A build's own write of that shape is `bad_value`, if a field that `skip_serializing_if` left out has a default.
- After a field has been added, the read is `panicked`, if the integer's `deserialize_with` panics at the trial.

Nothing was lost in these, and the present check has none of them. An unknown field that evens the count was staged too, and the object was rightly refused.

The rounding was rightly refused beside an unknown field, through an alias, in an upgrade, in a tuple variant, in an externally tagged enum and in a flattened map. Without the check, the cure's two tests of a refusal failed.

**Two aliases in one tagged variant hid a rounding,** since the comparison could not tell which stored number had become which float. The present check needs no such pairing, and now runs there too, for an `f64` as well:
`numbers_are_not_rounded_though_several_aliases_hide_which_is_which` failed before.

**The present check let three roundings pass that the first form refused.** Another AI model staged them. Each has a `deserialize_with` around the untagged enum: one refuses the trial's number, beside a default of the stored one; one raises it to a limit; one merges equal floats.
The counts and the neighbour now catch them: all of `a_number_is_not_rounded_though_the_game_checks_limits_or_merges_the_float` failed before.

No false refusal showed in large objects with JSON, with 20,000 large `Ref` names, or with an `f64` beside its `f32` in tagged variants, whether read by their own build or by one with a field more or less.
But 160 KB of those references took 22 ms to read, against 11 with the first form, since every number was counted before any was suspected. That is 11 again.
With a field added, and a float that is the rounding of some of the names, it still takes 64 ms against 13. Each is the best of nine, in a debug build.

**The counts and the neighbour let no rounding pass** in six more cases, by an AI model that did not write them: a limit or a merger beside an unknown field or a tagged enum, a limit beside such an enum and a default, and a limit on an `f64`.
Twenty exact integers beside a new float of their rounding were read. One false refusal was found.

## What is left

An integer in an untagged enum is `wrong_type`, if the game's own function changes it as it is read, and a new field's default is just its rounding. The number has gone and its rounding has appeared, as when a rounded float is raised to a limit,
and the trial cannot tell the two apart. Nothing is lost, and another default avoids it. `an_integer_that_the_game_caps_is_read_beside_a_new_float_of_just_its_rounding` is expected to fail. The integer was read before the counts were added, which stay, since a rounded number is worse.

## Attempts to break it

A model that wrote none of the cure made these, with [the independent check](../170-the-check-after-the-cures.md).
`upgrade` rolled two builds of one revision forth and back among faults, with a widened float, an alias and new fields. No value was misread or lost.
