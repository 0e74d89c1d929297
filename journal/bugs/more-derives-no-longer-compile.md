# `more-derives-no-longer-compile`: The prelude's `JsonSchema` refused three more kinds of field

Found by an AI model that tested the system and had not written it, in the fix of [csharp-null-beside-a-skip](csharp-null-beside-a-skip.md).

## How it showed

Beside a skipped default, each of these compiled with 298533c1 and no longer did:

- `serialize_with = "value"`, or `"to"`;
- a type such as `list!($crate::Gem)`;
- in a type that is only written, a `&[u8]` whose default function gives a `&[u8; 2]`.

## Cause

The derive's variables hid the game's functions. It named the field's type in a string, which cannot hold `$crate`. And it demanded a default of just the field's type, which serde checks only in a type that is read.

## Fix

The code is now a `macro_rules` macro, whose variables hide nothing, and no string names a type. A default is taken for a value of the field's type if it can be one, and is otherwise encoded as what it is.

The author of the fix found two more, and cured them: a struct whose default function is called `schema`, and a game's blanket trait with a method called `encode`.

## What it cost

The schema has no skipped default if that is of another type and the field has `serialize_with`, or if it comes from a struct's function called `schema`. Neither had one with 298533c1.

## Test

`crates/api/tests/skipped_defaults.rs` does not compile without the fix. The author of the fix also compiled 77 uses with both derives: each that the derive of `schemars` takes compiles, and runs.

## Attempts to break it

An AI model that had not written the fix compiled and ran 82 uses, 28 of them new, with the derive of `schemars` and with the prelude's. None that the first takes was refused by the second, and the four cases that first showed the bug pass. Apart from defaults and marks, which it did not compare, 59 gave the same schema, and a transparent struct round a socket's address became a named definition. Six compile only with the prelude's derive, and the rest fail with both.
