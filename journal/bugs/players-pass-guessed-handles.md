# `players-pass-guessed-handles`: a task could be handed anybody's timer

The manual told games not to take a handle from players, and nothing enforced that.

## How it showed

A task with a `TimerHandle`, a `Map`, a `SortedMap`, a `RankedMap` or a `Queue` in its arguments ran with whatever name the player sent. Minted names are counted, so they can be guessed.
It is easy to do by accident, as when a task takes a whole object by value and that later gains a handle.

## Cause

A handle is read from a client's bytes by the same code as from the store's.

## Fix

Decoding a handle, by serde or by a codec, raises a flag of the thread. It is lowered before a player's arguments are decoded, and if it is up afterwards the task is `forbidden`. Operators and timers are not checked.

## What I did not take

- Failing in the handle's own `deserialize`. An untagged enum would go on to its next variant, and the task would run with other arguments than an operator's.
- Refusing the task's type when it is registered. That cannot see into tagged, flattened or converted types, and operators send such tasks too.

## What it costs

A player's task sets a flag and tests it. An untagged variant that reads a handle and then fails also has the task refused.

## Tests

`crates/api/tests/handlers/guessed_handles.rs`. The test of the refusal failed before the fix.
