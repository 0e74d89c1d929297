# `converted-by-hand`: what a game's own conversion ignores is lost

**Narrowed.** It is kept in a field that the task leaves alone. For a field that the task changes, [each cure has a worse fault](#why-the-rest-stays).

## How it showed

In an attack on [`untagged-falls-through`](untagged-falls-through.md). A type is made from a `BTreeMap<String, u8>` with `#[serde(from)]`, and picks `might` from it. A newer build stores `luck` beside that. The older build changed another field of the object, and the luck was gone.
With `might` renamed, it took the function's own fallback of zero, and stored that. A struct that a `deserialize_with` parses from JSON in a string lost a field likewise.

## Cause

The type asks for a map or a string, and takes all of it. The game's own function then drops a part, where we cannot see it. The usual read does not write the value again to compare.

## Fix

The reader notes when a map or a string ends up as another type. After a change to such an object, what was stored before is read and written again (`schema/ignored.rs`). A field of the outermost struct stays as it was stored if

- a string that it held, or some other value, has not come back, which an alias does not cause;
- the task has left it alone; and
- the type reads the outcome as just what the task has written. A function that makes the whole may have moved a gift from that field into the gold, and to keep both would pay it twice.

No task gets `outdated` for it. An object that is deleted and created again keeps nothing.

## What is left

- A task that changes that field, or moves its value elsewhere, drops what was ignored. So does any change to an object that is itself made from a map.
- A renamed key is still read as the function's fallback.
- By reading: a field with a `HashSet` in it seems changed whenever its order is. And a conversion is not noticed if it starts from a number, a list or a struct, is a hand-written visitor, or takes a string inside a tagged or untagged enum.
- The reverse, inside a tagged enum: a map whose conversion drops keys on purpose is taken to have unknown fields. A build's own object then gives `outdated` for each change to that field. Nothing is lost.

Give the object a new version when such a conversion changes. Or derive `Deserialize`, or keep the unknown keys in the type. Drop keys on purpose when the value is written, not when it is read.

## Why the rest stays

A write that changes the field can drop the ignored part, put it back, or be refused.

**To refuse was built.** Every map raised a doubt, as it does inside a tagged enum. That kept the luck. But it froze two objects that had lost nothing, and for good, since a frozen field stays as it is stored:

- a `BTreeMap` whose keys are an enum, one of whose variants was renamed with an alias;
- a build's own object, whose conversion leaves out the entries that have run down to zero.

The first could be told apart. The second cannot: one reader may get the same bytes from a newer build, and from a task of its own that meant the key to lapse. A writer could take such keys out before it stores them, but not from the worlds that exist.
And a string that comes back changed may only have been tidied.

**To put the keys back gives wrong answers,** by argument. The older build sees the same change if a sword's might goes from 1 to 2, and if it is swapped for another sword of might 2. The luck must stay in the first case, and go with the sword in the second.
Nor could anything be put back into a string, whose format we do not know.

## What it cost

A change to an object with such a part takes one more decoding and encoding, and four more decodings while something is kept. A newtype around a string or a map counts as such a part.
In a debug build, to read and change 530 KB took 44 to 60 ms against 12 to 40, and 131 ms against 28 while keys were kept. So an object near the limit of 1 MiB may need a higher `--handler-cpu-ms`.
Every decoding makes one more test for each value, which was not timed. Keys that are dropped on purpose stay stored until their field changes.

## Tests

In `crates/api/tests/handlers/changing_types.rs`. These failed before the fix:

- `an_unknown_key_is_kept_by_a_type_that_is_made_from_a_map`
- `an_unknown_field_is_kept_by_a_type_that_is_made_from_json_in_a_string`
- `what_a_conversion_ignores_is_kept_in_a_field_that_is_left_alone_and_refuses_no_task`
- `what_a_conversion_ignores_is_kept_in_a_collection_but_does_not_outlive_its_object`

`what_a_conversion_has_moved_or_an_alias_has_renamed_is_not_kept` guards against keeping too much.
`an_unknown_key_is_kept_though_the_map_that_it_is_in_changes` and `a_map_inside_a_tagged_enum_may_drop_keys_on_purpose` are expected to fail.

## Attempts to break it

Only its author has tried.
