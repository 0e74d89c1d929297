# `converted-by-hand`: what a game's own conversion ignores is lost

**Fixed** by [a declared revision](../130-a-declared-revision.md).

## How it ended

The comparison covers the whole value, so it sees what a conversion drops from a map or a string, and the read is `outdated`. A build compares nothing that it has written itself, so it may drop keys on purpose, in a tagged enum too. Its next release says that it means to by raising the revision. What a higher revision's own function ignores is lost, as is what it ignores in format 6, which has no stamps.

Tests, in `crates/api/tests/handlers/revisions.rs`: `what_a_conversion_from_a_map_would_drop_is_refused` and `what_a_conversion_from_a_string_would_drop_is_refused_under_an_alias_too`. In `changing_types.rs`: `a_map_inside_a_tagged_enum_may_drop_keys_on_purpose`. All three were expected failures.

The rest of this page is from before that. Most of the files and tests that it names have gone.

## How it showed

In an attack on [`untagged-falls-through`](untagged-falls-through.md). A type is made from a `BTreeMap<String, u8>` with `#[serde(from)]`, and picks `might` from it. A newer build stores `luck` beside that. The older build changed another field of the object, and the luck was gone.
With `might` renamed, it took the function's own fallback of zero, and stored that. A struct that a `deserialize_with` parses from JSON in a string lost a field likewise.

## Cause

The type asks for a map or a string, and takes all of it. The game's own function then drops a part, where we cannot see it. The usual read does not write the value again to compare.

There is also the reverse, inside a tagged enum: a map whose conversion drops keys on purpose is taken to have unknown fields. A build's own object then gives `outdated` for each change to that field. Nothing is lost.

## What a game can do

Give the object a new version when such a conversion changes. Or derive `Deserialize`, or keep the unknown keys in the type. Drop keys on purpose when the value is written, not when it is read.

## Why it stays

A write can drop the ignored part, put it back, or be refused.

**To refuse was built.** Every map raised a doubt, as it does inside a tagged enum. That kept the luck. But it froze two objects that had lost nothing, and for good, since a frozen field stays as it is stored:

- a `BTreeMap` whose keys are an enum, one of whose variants was renamed with an alias;
- a build's own object, whose conversion leaves out the entries that have run down to zero.

The first could be told apart. The second cannot: one reader may get the same bytes from a newer build, and from a task of its own that meant the key to lapse. A writer could take such keys out before it stores them, but not from the worlds that exist.
And a string that comes back changed may only have been tidied.

**To put the keys back into a field that has changed gives wrong answers,** by argument. The older build sees the same change if a sword's might goes from 1 to 2, and if it is swapped for another sword of might 2. The luck must stay in the first case, and go with the sword in the second.
Nor could anything be put back into a string, whose format we do not know.

**To keep a field that the task has left alone was built,** in `3e28fcbd`. If a field was written just as it had been understood, and something stored in it had not come back, it stayed as it was stored.
That kept the luck. A second AI model then broke it twice:

- With one build. A conversion counts the loans that have run down to zero, and writes only the others. A task pays out those that are due. The field was written the same before and after, so the loan was put back. Three tasks paid it three times.
- With no conversion in the field. A retired field is read but not written, with `skip_serializing`, and a task turns its 10 tokens into gold. A newtype around a string elsewhere in the object was enough to have them put back. Three tasks made 30 gold.

The second could be told apart. The first cannot: we see a value only by what it writes, so what a conversion has set aside for the task looks just like what it has ignored.
To make gold without end in a game that never changed its types is worse than a loss that a new version avoids, so `55997966` undid it. That also ended its cost: a change to an object with such a part had taken two to five times as long.

**For what is stored without a mark, no cure is possible.** Take one type, which reads a map and keeps only `might`, and the bytes `{"might": 1, "poison": 0}`. If a newer build wrote them, the key must be kept or the write refused.
If this build wrote them, to let the poison lapse or to pay it out, the write must go through and drop the key. The reader has the same type and the same bytes both times.

## A mark from the writer was built, and failed

A mark might tell the two apart in what is written from now on. It was built in about 55 lines, for objects and for the values in collections.

The reader noted each string that the type took as a string, key or value. A value *dropped* something if one of those was not written again, with its bytes in any order, since JSON may come from a `HashMap`.
A writer whose own value dropped nothing put three bytes after it. A reader that found them, and dropped something, refused every change as `outdated`. It put nothing back, so nothing could be paid twice.

It passed the 222 tests that `crates/api/tests/handlers` had, and was then tried on these. Wrong outcomes are in bold. Those of today are from the tests below, or else from reading.

| the writer | the reader | today | with the mark |
|---|---|---|---|
| stores `luck` beside `might` | picks `might`, and changes that or another field | **lost** | refused |
| adds a field to JSON in a string | does not know it | **lost** | refused |
| has renamed `might` | falls back on zero | **misread, and stored** | **misread**, and not stored |
| adds that field inside a tagged enum | does not know it | **lost** | **lost** |
| stores `luck`, and lets a key lapse in another field | picks `might` | **lost** | **lost** |
| has an enum for its keys | reads one through an alias | written | written |
| drops each spell after its last day | *the same build*, a day later | written | **frozen** |
| an older build, with JSON in a string | a newer one, which adds a field to it | written | **frozen** |
| an older build, with a string | a newer one, which reads an old name by hand | written | **frozen** |
| an older build, with a plain map | a newer one, which lets zeros lapse | written | **frozen** |

**It is worse than the bug.** Frozen means that the whole object takes no change until the game is given a new version of it, and no later build is on its way to end that.

- The mark says that the conversion dropped nothing *when the value was written*. One that looks at a clock, or at a table of the items that still exist, may drop something later. The reader then has the same marked bytes from itself as from a newer build.
- It does not say which build is the newer. So a change of a conversion stops the build that has come to stay, for every object that it touches. Today such a change harms only those that an older build writes after a newer one.

Marks for each field, and a look inside tagged enums, might have mended the two losses, but neither of these. By argument, to name the build in the mark would spare only that build: the next release, with the same conversion, would be frozen instead.
The mark would have to say which of two conversions is the later. Only the game knows that, and an object's version is how it says so.

From reading only: it adds an encoding to each read and write of every object that has a string. The console and `get` would show marked objects as raw bytes, so it needs a new `FORMAT`. And it does nothing for what is stored already.

None of it was kept, and we know of nothing else to try.

## Tests

In `crates/api/tests/handlers/changing_types.rs`. These are expected to fail:

- `an_unknown_key_is_kept_by_a_type_that_is_made_from_a_map`
- `an_unknown_field_is_kept_by_a_type_that_is_made_from_json_in_a_string`
- `an_unknown_key_is_kept_though_the_map_that_it_is_in_changes`
- `a_map_inside_a_tagged_enum_may_drop_keys_on_purpose`

`what_a_conversion_has_set_aside_is_paid_out_once` and `a_retired_field_that_is_read_but_not_written_is_paid_out_once` failed with the fix that was undone, and pass without it.
They and `what_a_conversion_has_moved_or_an_alias_has_renamed_is_not_kept` guard against keeping too much. Two tests of what only that fix did went with it.

The mark failed `a_conversion_may_let_keys_lapse_that_it_kept_when_they_were_written`, `a_field_may_be_added_to_json_in_a_string` and `a_string_may_become_an_enum_whose_alias_is_read_by_hand`. They pass without it, and guard against freezing too much.
