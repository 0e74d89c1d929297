# `csharp-reads-a-skipped-default-as-null`: C# read a field that a reply had left out as null

## How it showed

A type with the derive of `schemars` has an `Option<u32>` whose default is `Some(100)`, and `skip_serializing_if` leaves that out. C# read null, which is `None`. The page of limits said so, but it had no test.
With the prelude's derive too, a field with a plain `#[serde(default)]` was null, and not 0 or empty.

## Cause

`schemars` omits a default that would be skipped. [The earlier fix](csharp-null-beside-a-skip.md) added it where the prelude's derive could, and took every other field that is left out for null.

## Fix

The prelude's derive says of each skipped field what it then stands for: a function's value, its type's default, or nothing. A field of which nobody has said that is an `Optional<T>`, which is not set if the field did not come.
Its `Value` then throws, and if the object is sent back, the field is left out again. TypeScript has `undefined` there, and Rust uses serde. [314](../314-strings-that-somebody-vouches-for.md) has what was tried.

## What it cost

C# that reads such a field no longer compiles, even where null was right, as with `Option::is_none` in another crate's type. The schemas of the two cases are the same.

## Tests

`csharp_reads_a_skipped_field_as_null_only_if_it_is_known_to_be` fails without the fix. In C#, "a skipped default that the schema does not have is not set, and a type's own default is read" runs on a cluster.
