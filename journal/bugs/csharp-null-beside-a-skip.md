# In C#, null still became a default that the schema did not have

Found by an AI model that tested the system and had not written it.

## How it showed

C# set to null an `Option<u32>` with `#[serde(default = "hundred", skip_serializing_if = "is_hundred")]`, and the handler got `Some(100)`. A reply's `Some(100)` was read as null.

## Cause

[The first fix](csharp-null-becomes-the-default.md) went by the schema's default. There is none if it would be skipped, it is null if it is infinite, and we dropped that of an address.

## Fix

Every `Option` field that may be left out knows whether it has been set, whatever the schema says of its default.
The new test showed the opposite fault too: in a class that is also a reply, an option that was never set was sent as null. It is now left out if it has a default.

For replies, the prelude now has a `JsonSchema` derive of its own (`crates/macros/src/json_schema.rs`). It shows the derive of `schemars` a copy of the type in which a transform adds such a default, so the schema has it and the field stays optional.
C# fills it in, also if it is a list, an enum or a struct. TypeScript gives `undefined` for such a field, which is not null, and Rust uses serde itself.

The default cannot be learnt at run time: a value that is read without the field skips it again when it is written.

## What it cost

More generated fields are properties. A left-out field with a default of its own is no longer null in newly generated C#. `check-release` says once that the schema of a tagged type with such a field has changed.

## Defaults that JSON has in another form

A schema's default is JSON, so an address, a UUID, a map with numbers as keys and an infinity were still read as null. So was a plain string that looked like one of those, and a `u128` came as a number and not as bytes.

The derive now also encodes the default as a reply would have it, through the field's `serialize_with` if it has one (`crates/api/src/annotations.rs`). Generated C# reads those bytes as if they had been sent, so nothing is guessed from JSON any more.
The author of the fix also saw in the code that a newtype around an address got an empty array for its default, and that is read from the bytes too.
Maps are sorted, so that a `HashMap` does not change the file each time. `check-release` ignores the bytes. The C# package must be updated with the types, since they use a new constructor of `Reader`.

The derive of `schemars` itself puts no skipped default into the schema, and nothing else can reach the function that gives it. With that derive the field was null, and [is now not set](csharp-reads-a-skipped-default-as-null.md).

## Tests

"null is sent for an option whose default the schema does not have" and "a default that a reply skips is read, and so is null" fail without their fixes. So does "a skipped default is read as if it had been sent, whatever JSON would make of it".

## Attempts to break it

An AI model that had not written the fix tried. It was tried with 8 options: of an enum, a tuple, bytes and a reference, in a newtype, a flattened struct and a tagged variant, and a plain one. Each that was set to null reached the handler as `None`. The 7 that were also sent unset got their defaults.

An AI model that had not written the fix compiled 23 uses of `JsonSchema` before and after the prelude got its own derive. One no longer compiled: `default = "Default::default"` with `skip_serializing_if = "String::is_empty"` (`generic-default-no-longer-compiles`). Of 18 skipped defaults that C# read from a real node, 12 were the same as when they were sent, and two with a socket address threw, which is a known bug. Two with a `u128` came as a number, where a sent one is 16 bytes. Two were null, since a plain string in them looked like an address or a number.

An AI model that had not written the fix compiled 54 more uses of `JsonSchema` with 298533c1 and with the prelude's derive. Four that compiled before did not: a serializer named `value` or `to`, a default that needs a coercion, and `$crate` inside a type's macro. With a serializer that unwraps an option whose `None` is skipped, `types` and `check-release` panicked. It ran no C#.
