# In C#, null still became a default that the schema did not have

Found by an AI model that tested the system and had not written it.

## How it showed

C# set to null an `Option<u32>` with `#[serde(default = "hundred", skip_serializing_if = "is_hundred")]`, and the handler got `Some(100)`. A reply's `Some(100)` was read as null.

## Cause

[The first fix](csharp-null-becomes-the-default.md) went by the schema's default. There is none if it would be skipped, it is null if it is infinite, and we dropped that of an address.

## Fix

Every `Option` field that may be left out knows whether it has been set, whatever the schema says of its default.
The new test showed the opposite fault too: in a class that is also a reply, an option that was never set was sent as null. It is now left out if it has a default.

## What it cost

More generated fields are properties.

## What is left

A skipped default in a reply is still read as null. Its value is neither on the wire nor in the schema, and a reply's type need not have a `Deserialize` from which to learn it. With `#[schemars(!skip_serializing_if)]` the schema has it, and C# reads it.

## Tests

"null is sent for an option whose default the schema does not have" failed before the fix. In the case that first showed it, the handler now gets `None`, and the reply is still read as null. `known_bug_a_default_that_a_reply_skips_is_read_as_null` shows that.

## Attempts to break it

An AI model that had not written the fix tried. It was tried with 8 options: of an enum, a tuple, bytes and a reference, in a newtype, a flattened struct and a tagged variant, and a plain one. Each that was set to null reached the handler as `None`. The 7 that were also sent unset got their defaults.
