# `converted-by-hand`: what a game's own conversion ignores is lost

**Open.** The one cure that we know of was built, and stops games that do nothing wrong.

## How it showed

In an attack on [`untagged-falls-through`](untagged-falls-through.md). A type is made from a `BTreeMap<String, u8>` with `#[serde(from)]`, and picks `might` from it. A newer build stores `luck` beside that. The older build changed another field of the object, and the luck was gone.
With `might` renamed, it took the function's own fallback of zero, and stored that. A struct that a `deserialize_with` parses from JSON in a string lost a field likewise.

## Cause

The type asks for a map or a string, and takes all of it. The game's own function then drops a part, where we cannot see it. The usual read does not write the value again to compare.

## What was tried

Every map was made to raise a doubt, so that the value is written again and compared, as it is inside a tagged enum. That kept the luck and the renamed value, though it did not refuse the read. But it froze two objects that had lost nothing, and for good, since a frozen field stays as it is stored:

- a `BTreeMap` whose keys are an enum, one of whose variants was renamed with an alias;
- a build's own object, whose conversion leaves out the entries that have run down to zero.

Each later change to those maps was `outdated`. The second makes the same calls as the type that loses the luck, and also writes fewer keys than it read, so to doubt only the maps that are converted would not help.
Nor did it help the string. A string that comes back changed may only have been tidied, and we cannot know every format that might be inside one. So it was not kept.

Give the object a new version when such a conversion changes. Or derive `Deserialize`, or keep the unknown keys in the type.

## Tests

In `crates/api/tests/handlers/changing_types.rs`, and expected to fail: `an_unknown_key_is_kept_by_a_type_that_is_made_from_a_map` and `an_unknown_field_is_kept_by_a_type_that_is_made_from_json_in_a_string`.
