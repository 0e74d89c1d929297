# `skipped-default-panics`: `types` panicked in a game's serializer

Found by an AI model that tested the system and had not written it, in the fix of [csharp-null-beside-a-skip](csharp-null-beside-a-skip.md).

## How it showed

A struct had `#[serde(default)]`, and an `Option` field with `skip_serializing_if = "Option::is_none"` and a `serialize_with` that unwraps, since serde never gives it `None`. `types` and `check-release --print` panicked. Nodes ran. 298533c1 did not have the fault.

## Cause

To learn a skipped default, the prelude's `JsonSchema` derive gave the serializer the very value that the game skips. It did so twice: once itself, and once through the derive of `schemars`. A handwritten `Serialize` was hit in the same way.

## Fix

`schemars` no longer runs any of the game's functions for such a field. One place encodes the default, as JSON and as a reply would have it (`crates/api/src/annotations.rs`), and takes a panic to mean that the default has no such form. The commands that read schemas do not print that panic.

Catching it as a handler's panic is caught would have been wrong. That installs a hook once, which must come after the node's own, and a game may make a schema before its node starts.

## What it cost

The schema has no default for such a field, as with 298533c1, so C# reads null. A game that makes the schema itself sees the panic's message, and gets the schema.

## Test

`a_serializer_may_panic_at_the_default_that_it_is_never_given` in `crates/api/tests/skipped_defaults.rs` fails without the fix.

## Attempts to break it

An AI model that had not written the fix rebuilt the game that first showed it: `types` and `check-release --print` exit 0, and print no panic. It also made schemas with a serializer that panics at the skipped default, by `serialize_with`, by `with` and by a handwritten `Serialize`, and none failed. A default function that itself panics still does so, as it does with the derive of `schemars`. It did not start a node of that game, or read the C# that is written.
