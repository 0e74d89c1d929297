# `macro-field-no-longer-compiles`: a skipped field whose type a macro names through `$crate` no longer compiled

Found by an AI model that tested the system and had not written it.

## How it showed

A macro declared a struct that derives `JsonSchema`, with a field of type `$crate::Gem` that has `default = "..."` and `skip_serializing_if`. It compiled with 298533c1, and now failed with "failed to parse path". No release had this bug.

## Cause

To [show a skipped default](csharp-null-beside-a-skip.md), the prelude's derive gives `schemars` a function's name as a string, with the field's type in it. No string can name `$crate`.

## Fix

If that string cannot be parsed, the field keeps its own `skip_serializing_if`. The default's bytes are given as tokens and not as a string, so C# still reads it from a reply.

## What it cost

A new C# object shows null for such a field until it is set, and not the default. It is left out all the same.

## Test

`a_macro_may_name_the_type_of_a_skipped_field_through_its_crate` did not compile before the fix.

## Attempts to break it

An AI model that had not written the fix compiled fields whose types are named through `$crate`, directly and through a macro's argument, and those work. A type that is itself a macro's call with `$crate` inside, such as `list!($crate::Gem)`, compiled with 298533c1 and still does not.
