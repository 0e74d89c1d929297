# `converted-by-hand`: what a game's own conversion ignores is lost

**Open.** [Each cure has a worse fault](#why-it-stays). One was merged, paid gold twice, and was undone.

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
That kept the luck. A second person then broke it twice:

- With one build. A conversion counts the loans that have run down to zero, and writes only the others. A task pays out those that are due. The field was written the same before and after, so the loan was put back. Three tasks paid it three times.
- With no conversion in the field. A retired field is read but not written, with `skip_serializing`, and a task turns its 10 tokens into gold. A newtype around a string elsewhere in the object was enough to have them put back. Three tasks made 30 gold.

The second could be told apart. The first cannot: we see a value only by what it writes, so what a conversion has set aside for the task looks just like what it has ignored.
To make gold without end in a game that never changed its types is worse than a loss that a new version avoids, so `55997966` undid it. That also ended its cost: a change to an object with such a part had taken two to five times as long.

**For what is stored without a mark, no cure is possible.** Take one type, which reads a map and keeps only `might`, and the bytes `{"might": 1, "poison": 0}`. If a newer build wrote them, the key must be kept or the write refused.
If this build wrote them, to let the poison lapse or to pay it out, the write must go through and drop the key. The reader has the same type and the same bytes both times.

A mark could tell the two apart in what is written from now on: the writer would say that its own conversion drops nothing, and a reader that then drops something would refuse. **That was not built.** It changes the encoding of every object that has a map or a string,
adds an encoding to each of their reads, and helps no object that is stored already. A string that a newer build has only tidied would be frozen by it.

## Tests

In `crates/api/tests/handlers/changing_types.rs`. These are expected to fail:

- `an_unknown_key_is_kept_by_a_type_that_is_made_from_a_map`
- `an_unknown_field_is_kept_by_a_type_that_is_made_from_json_in_a_string`
- `an_unknown_key_is_kept_though_the_map_that_it_is_in_changes`
- `a_map_inside_a_tagged_enum_may_drop_keys_on_purpose`

`what_a_conversion_has_set_aside_is_paid_out_once` and `a_retired_field_that_is_read_but_not_written_is_paid_out_once` failed with the fix that was undone, and pass without it.
They and `what_a_conversion_has_moved_or_an_alias_has_renamed_is_not_kept` guard against keeping too much. Two tests of what only that fix did went with it.
