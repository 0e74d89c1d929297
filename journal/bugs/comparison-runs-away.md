# `comparison-runs-away`: to write or read a large object could make a task a runaway

**Narrowed.** Nothing is lost, and no answer is wrong.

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

One walk first looks for the two usual cases (`schema/glance.rs`): only the order differs, or all that is stored is still in its place. A short list whose items have different names must keep its order, since it may be a tuple that has [lost one field and gained another](loss-offset-by-a-gain.md).

## What is left

The rest still takes 0.4 to 1 ms a KB in a debug build, so an object of some hundred KB may need a higher `--handler-cpu-ms`:

- one that has unknown fields, when an older build reads it;
- one that has a tagged, untagged or flattened part, and both gains a field and comes back in another order;
- one with many small `HashSet`s whose items have different fields, such as the variants of an enum. The bytes do not tell those from tuples.

## What it cost

One more walk where the comparison is needed after all. No encoding changed.

## Tests

In `crates/api/tests/handlers/changing_types.rs`. They count decodings. `a_hash_map_that_comes_back_in_another_order_takes_no_careful_pass` and `nor_does_a_variant_that_is_given_a_default` failed before the fix.
`small_hash_sets_of_different_variants_take_no_careful_pass` is expected to fail.

## Attempts to break it

Nobody else has tried yet.
