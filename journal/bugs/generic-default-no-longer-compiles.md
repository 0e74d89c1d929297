# `generic-default-no-longer-compiles`: the prelude's `JsonSchema` refused a generic default

Found by an AI model that tested the system and had not written it, in the fix of [csharp-null-beside-a-skip](csharp-null-beside-a-skip.md).

## How it showed

A field with `default = "Default::default"` and `skip_serializing_if = "String::is_empty"` no longer compiled. No release had this.

## Cause

`schemars` infers the default's type from the predicate. Our derive put a generic one in its place.

## Fix

That predicate is given the field's type.

## What it cost

Nothing.

## Test

`a_skipped_default_may_come_from_a_generic_function` did not compile before the fix. It then had only the field with `Vec::new`, which `schemars` alone refuses too.

## Attempts to break it

An AI model that had not written the fix compiled ten small programs with skipped defaults, among them `Self`, lifetimes, generic enums and arrays. Nine compiled, with the case that showed the bug. A field whose type a macro writes as `$crate::Gem` did not, though the derive of `schemars` takes it.
