# Finding what changed from the types

## The problem

In a profile of `peak` at 4caf4877, a leader spent 5 µs of each task encoding, 9 reading back and checking nesting, 3 searching the bytes for a delta, and 4 decoding
twice after a loan. The handler took 1.5. All of that work guards against serde code that we cannot see. Most types have none.

## What was built

`#[derive(Codec)]` gives a type a codec that writes serde's bytes and is known to give back what went in. [The manual](../docs/game/codecs.md) says which types have one.

| what could go wrong | what prevents it |
|---|---|
| A derive cannot see a `Serialize` that is written by hand | This derive implements serde's traits too, by having serde derive them for a copy of the definition. A second one does not compile. |
| A delta is applied to bytes that another build wrote in another form | The codec decodes only the bytes that it would write: these fields, in this order, each number in its shortest form. Whatever it has decoded is its own encoding, whoever stored it. So this needs no stamp, and format 6 takes the fast path too. |
| The count of a field's bytes differs from its encoding | One `encode` writes, counts or bounds, depending on its sink. The counts must also add up to the old length, in release builds too. |
| A later task reads a value that then fails to encode | The task itself checks names, and a bound that takes every number for 9 bytes. Only if that is over a limit is the size counted. If the check fails, serde's path gives the error. |
| `==` misses -0.0, and takes NaN for changed | Floats are compared by their bits. |
| Something exports bytes that a later write has outdated | A `Value` is one version for good, and makes its bytes when first asked. Every caller that wanted bytes is right with no change. |

Our first plan was a step from old value, old bytes and new value to new bytes and a delta. But a delta needs only the lengths of what stayed the same, and those can be counted from the old value. So
`Value::changes_since` needs no bytes at all, and an object that stays in its cell is not encoded until it is logged whole. It runs none of the game's code, and the old value may be many writes back.

Lists are walked in step. Where two items differ, the next four on each side are tried, which lines up a queue or a map that has gained or lost a few. If more than 256 bytes and a 64th of the value have been replaced,
the comparison gives up and the bytes are searched as before.

A task's arguments, the objects of collections and plain collection values get codecs with no change to the game. A `Ref` now keeps its number, so writing one parses nothing, and naming one formats with `itoa`.

## What each part gained

`attempt_cost` in a release build, in µs, on one core of a crowded machine. Each is the best of three runs, and the worst was up to twice that. The first two columns are the whole attempt. The leader then
finds the changes: from the types as shown, or for serde by a search of the bytes, which is not counted here.

| the task writes | serde | codec | then its changes | undecoded: serde | undecoded: codec |
|---|--:|--:|--:|--:|--:|
| two objects of 10 bytes | 0.77 | 0.49 | 0.08 each | 1.04 | 0.66 |
| two of 2 KB, and reads one | 1.21 | 0.68 | 0.08 each | 1.78 | 0.96 |
| the same of 1 MB | 1,898 | 0.66 | 0.08 each | 3,639 | 0.99 |
| one with 32 references | 2.83 | 0.48 | 0.15 | 7.18 | 1.45 |
| one with 256 structs | 10.8 | 0.30 | 0.39 | 23.2 | 1.39 |
| one with 50,000 structs | 2,038 | 42 | 81 | 4,990 | 278 |
| one with a `Vec<u8>` of 2,000 | 14.0 | 0.29 | 1.70 | 27.5 | 3.49 |
| one with a `BTreeMap` of 1,000 strings | 148 | 17.7 | 7.7 | 579 | 83 |

What is left of an attempt is 0.3 µs and the clone. Encoding 256 structs whole takes 0.7 µs, so most of the gain is the codec and the missing read-back. Comparing by type saves half of the rest, the search, and the copy of large `Bytes`.

`peak` with 1,500 players on one node, three crowded cores and no link-time optimisation, with and without Tidefall's derives, in turn. Every run passed its check. This has not been timed on a quiet machine.

| for each task | serde's derives | `Codec` |
|---|---|---|
| the cell's thread, µs | 54.8, 43.3, 43.5 | 32.8, 37.5, 32.5 |
| the whole node, µs | 94, 72, 75 | 67, 75, 69 |
| log bytes | 170 | 162 |

In a profile of that thread, the codec's own functions are now about 2%. The largest parts are lookups of keys, and cache misses on values' reference counts.

## A game with no derive

The example as it was at 4caf4877, built on both, three runs each in turn, in µs.

| | 4caf4877 | now |
|---|---|---|
| read one object of 2 KB and write two | 1.01 to 1.41 | 1.01 to 1.04 |
| write 256 structs | 11.0 to 11.2 | 11.1 to 11.8 |
| the same, undecoded | 23.7 to 24.8 | 24.8 to 27.2 |
| the same, stored without a field | 56 to 60 | **73 to 75** |
| the same, cached, with an unknown field | 400 to 411 | 181 to 202 |
| read 1,024 objects | 279 to 289 | 140 to 161 |

The careful pass now notes each name that a struct takes, for [the comparison between builds](130-a-declared-revision.md). That is paid until the object is next written. With a `HashSet` for those notes it took 88.

That comparison adds 2.3 µs to the first read of another build's 256 structs, and nothing if they have a codec. Its worst case here is a `HashMap` of 50,000 entries, which comes back in another order: 57 to 68 ms, against 23 to 34 for a build's own.

## What lost, and what was not built

- The first comparison of lists took 17 ns an item, which was slower than encoding them. Its two iterators escaped to the function that lines lists up, so they lived in memory, and a call in each step was not inlined. With both mended it takes 1.5.
- **A codec for some fields of an object and serde for the others** was not built. A `HashMap` cannot be encoded again as it is stored, so such an object would need its bytes and each field's place in them. The foreign field would still be encoded and read back at each write,
  since nothing can compare it. So one such field leaves the whole object to serde, and `has_codec` lets a test say so.
- Replies stay with serde. Their types often have only `Serialize`. They are now encoded in a buffer that is kept, which saves growing and shrinking one. That was not timed alone.

## Tests

`crates/api/tests/codecs.rs` edits a value of every supported type at random, and holds the bytes against a twin with serde's derives, and the changes against the bytes. With debug assertions, as in the simulator and the fuzzers, each value and each change is checked in that way as it is made.
Three bugs were planted, and each failed a test there: floats compared with `==`, a decoder that takes a number in a longer form, and a long name that is not refused.
