# `salted-references`: a game's hash of a `Ref` differed from node to node

## How it showed

By reading the fix of [colliding-names](colliding-names.md), and then on a real node: the same hasher gave a `Ref` or a `TimerHandle` another hash in each process. A game that chose a shard or a colour by such a hash would have
looked in another place after a restart, or on another node. None of ours does. It was never released.

## Cause

Both hashed their `Key`, into which that fix had mixed the node's secret.

## Fix

The first fix gave those two their old hash back, and left the secret in the hash of a `Key`. But a game can get one from `reference.key()`. We then guessed that a cure needed a second type of key, and that was wrong.

The secret now belongs to the runtime's tables (`base/src/tables.rs`). They have a hasher of their own, and a `Key` uses the secret only for that one. Any other hasher gets what it got at fc20509, from all three types.
`cell`, `gateway` and `node` no longer depend on the plain hasher, so a new table cannot use it by habit.

## What it cost

A game's own table of references or keys gets no protection from names that collide, as before. A `Map` needs none.

## Tests

`a_game_gets_the_same_hash_of_a_reference_or_a_handle_in_every_process`, in `crates/node/tests/process/hoarders.rs`, failed without the first fix, and now hashes a key too.
`the_key_of_a_reference_has_the_same_hash_as_the_reference`, in `crates/api/tests/salted.rs`, was an expected failure until the second.

## Attempts to break it

By a search, no table of the runtime has a `Ref` for its key.

A second AI model hashed a reference in two processes with different secrets: alone, inside a tuple, an `Option` and a list, and as its key's text. Each hash was the same in both. No other public type that holds a key can be hashed, by a search.

A third AI model attacked the second fix, and did not break it. With the secret given to every hasher, both tests failed. With it given to none, the second failed, and so did the test of `colliding-names`.
The second also passes in a release build. Against fc20509, the three types write the same 64 bits to any other hasher, by reading. By a search, each hash table of the runtime that has a `Key`, alone or in a tuple, uses the salted hasher,
and the only one that hashes by hand, in the books, does so in one function. A comment on `Ref::key` still said that its hash differs, and was corrected.
