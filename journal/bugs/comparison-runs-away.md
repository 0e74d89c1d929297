# `comparison-runs-away`: to write or read a large object could make a task a runaway

**Fixed** by [a declared revision](../130-a-declared-revision.md).

## How it ended

A build compares nothing that it has written itself. For another build's value there is one walk, with no trials: a fixed number of decodings and encodings, and one more decoding for each field that the type lacks in it. The journal's entry has the times.

The rest of this page is from before that. Most of the files and tests that it names have gone.

## How it showed

[`free-bytes`](free-bytes.md) left a suspicion about a `HashMap` inside a tagged enum. These are milliseconds of processor time in a debug build, on a crowded machine, each from one run. A handler may take 250. No release build was timed, and no node was run.

| the object | size | to write | to read | after the fix |
|---|---|---|---|---|
| a `HashMap` in a plain struct | 588 KB | 24 | 24 | the same |
| the same in a tagged enum | 188 KB | 122 | 102 | 12 and 16 |
| the same, three times as large | 588 KB | 364 | 368 | 44 and 64 |
| a `HashSet` of structs in a tagged enum | 539 KB | 615 | 595 | 84 and 104 |
| a `HashMap` that only stands beside a tagged enum | 719 KB | 261 | 252 | 62 and 64 |
| untagged variants that are each given a default | 119 KB | | 108 | 27 to read |

So it is not quadratic, but a legal object was slow enough.

## Cause

Where serde reads out of our sight, the value is written again and compared with what is stored. Unless the bytes were equal, the two were compared name by name, in a dozen walks. A `HashMap` comes back in another order every time.

## Fix

One walk first looks for the two usual cases (`schema/glance.rs`): only the order differs, or all that is stored is still in its place, which in a map means under its key. A tuple must keep its order, since it may have [lost one field and gained another](loss-offset-by-a-gain.md). So if items with different names have changed places, the value is written once more, with notes that say which lists are tuples.

## What is left

The rest still takes 0.4 to 1 ms a KB in a debug build, so an object of some hundred KB may need a higher `--handler-cpu-ms`:

- one that has unknown fields, when an older build reads it;
- one that has a tagged, untagged or flattened part, and both gains a field and has a set that comes back in another order;
- one that has such a part, and whose values change as they are read, as when an `f32` has been widened. That took 1.1 ms a KB.

**One shape takes the square of its size,** so some hundreds of items are enough. It came with [the cure for a lost field](loss-offset-by-a-gain.md#attempts-to-break-it). A collection refuses to be read in part, a value in it changes as it is read, and [no blend](loss-offset-by-a-gain.md#fix) clears it, as when an item gains a field that others have.
And either the game's visitor counts the items before it reads any, or two such collections share a tuple. `a_set_that_is_counted_first_is_not_read_again_for_each_item_though_one_gains_a_field`, in `exactness.rs`, is expected to fail.
By reading, a list that pads itself and has no blend is also read whole for each name of each set of optional fields, if its variants are untagged or read through an alias.

## What it cost

One more walk where the comparison is needed after all. A large `HashSet` of different variants takes twice as long as under the first form of the fix: 60 ms to write 434 KB, against 32. No encoding changed.

## Tests

In `crates/api/tests/handlers/changing_types.rs`. They count decodings. `a_hash_map_that_comes_back_in_another_order_takes_no_careful_pass` and `nor_does_a_variant_that_is_given_a_default` failed before the fix, and `small_hash_sets_of_different_variants_take_no_careful_pass` before its second form.
`a_hash_map_beside_a_default_takes_no_careful_pass` failed until a map's entries were matched by their keys. To read 249 KB of that kind now takes 20 ms against 92, each the best of seven. `an_unknown_field_is_kept_in_a_hash_map_beside_a_default`, in `exactness.rs`, guards that shortcut.
`a_widened_float_in_a_tagged_enum_takes_no_careful_pass` is expected to fail.

## Attempts to break it

A second AI model ran 18 shapes through an older build's write: sets, maps, tuples of lists, sets that shrink, a narrowed float, and fields that trade places. **One lost a field through the shortcut.** Its first form took any list of more than 32 items for a collection, but a tuple struct
may be longer. One part lost `level: 0`, its neighbour was given that by default, and they seemed to have changed places. The writer's notes now decide, not the length, which also made the small sets quick.
`a_long_tuple_whose_parts_have_traded_a_field_is_not_taken_for_a_set_in_another_order` failed before.

The other losses were not the shortcut's: [converted items in a set](loss-offset-by-a-gain.md#attempts-to-break-it), and [`converted-by-hand`](converted-by-hand.md).
