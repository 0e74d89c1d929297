# The compiler proves a key's order

## The problem

A map checks a build's key against [made-up samples](307-changed-keys.md). A written `Ord` or `Serialize` can change for one real key and for no sample, and a tagged enum has no samples at all. Ranges and lookups then [missed entries](bugs/changed-key-hides-entries.md).

## The options

| option | verdict |
|---|---|
| Each build reads the whole map before it trusts it | [Built earlier](560-the-last-wrong-answers.md#a-range-and-a-new-order). Every release would stop every large map |
| Stored bytes order the keys, as in an index | Not built. A board that is sorted highest first by hand would take the new derive, and silently list the lowest first. Its stored map would never open. And a sound map would refuse every new key until it had been paged through, which no sweep can do, since none knows its type |
| A marker trait with a plain derive | Not built. A derive cannot see whether `Ord` is derived beside it |
| **A marker trait from an attribute that itself derives `Ord` and serde's traits** | Built. A written one is then a conflict, and nothing stored changes |

## What is built

- There are two traits. `MapKey` says that the encoding is derived, and `SortedKey` that the order is too. With only one, a `Map` would have lost floats.
- The attribute takes its own derives out of the type's list, so a game adds one line and removes none. It keeps `Codec`, which implements serde's traits as a derive would.
- Of serde's attributes it allows only those that rename. `default` is refused because a default can change, and with it the place of keys that were stored without that field. `other` is refused because a removed variant would be read as another key.
- Sets and paths are no keys. A sample has one item at most and no slash, so it cannot tell them from lists and strings, which are read or ordered otherwise.
- Any key can still `page`, `clear` and `delete`. A `SortedMap` got `page` for that, since `range` is what can miss. A pass over all pages holds each leaf against its bounds, so it gives every entry or `wrong_type`.

## What it costs

Each game with a key type of its own stops compiling, until it adds the attribute. One with a written order must page through its maps once. A key of another crate's type, such as a UUID, must become what it is stored as. A tagged key's entries must be moved, and cannot be looked up meanwhile.

A miss or an insertion with a game's own key no longer searches a second time. That gain was not timed.

## Tests

| what happens | test in `crates/api/tests/changed_keys` |
|---|---|
| A board that was sorted by hand takes the attribute, and keeps its `Ord` | It does not compile: `ui/map_keys.rs` |
| Its stored map must open, and never list the lowest first | `a_board_that_was_sorted_highest_first_by_hand_opens_with_reverse_and_not_without` |
| A sound map must take new keys at once | `a_sound_map_of_format_8_takes_new_keys_and_misses_absent_ones_without_being_paged` |
| Another key's entries must get out | `the_entries_of_a_key_that_cannot_be_looked_for_can_be_moved_and_their_maps_deleted` |
