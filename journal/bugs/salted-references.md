# `salted-references`: a game's hash of a `Ref` differed from node to node

## How it showed

By reading the fix of [colliding-names](colliding-names.md), and then on a real node: the same hasher gave a `Ref` or a `TimerHandle` another hash in each process. A game that chose a shard or a colour by such a hash would have
looked in another place after a restart, or on another node. None of ours does. It was never released.

## Cause

Both hashed their `Key`, into which that fix had mixed the node's secret.

## Fix

They hash as they did before that fix. Only a `Key`, which the runtime's tables use, has the secret.

## What it cost

A game's own table of references gets no protection from names that collide, as before. A `Map` needs none.

## Tests

`a_game_gets_the_same_hash_of_a_reference_or_a_handle_in_every_process`, in `crates/node/tests/process/hoarders.rs`, failed without the fix.

## Attempts to break it

By a search, no table of the runtime has a `Ref` for its key.

A second person hashed a reference in two processes with different secrets: alone, inside a tuple, an `Option` and a list, and as its key's text. Each hash was the same in both. No other public type that holds a key can be hashed, by a search.

## What is left

**The hash of a `Key` itself differed,** and a game can get one from `reference.key()`, though no guide does. Hash the reference instead, or the key's `as_str()`.
`the_key_of_a_reference_has_the_same_hash_as_the_reference`, in `crates/api/tests/salted.rs`, is expected to fail.

One `Hash` cannot serve both, since the tables need the secret. A cure takes a second type of key, either for games or for every table of the runtime. That was not built.
