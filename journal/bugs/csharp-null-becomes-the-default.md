# `csharp-null-becomes-the-default`: C# could not send `None` for an option with a default

Found by an AI model that tested the system and had not written it.

## How it showed

An argument and a field were `#[serde(default = "hundred")] sell_at: Option<u32>`. C# passed null, for "never sell", and both handlers got `Some(100)`.

## Cause

The generated code had one null for both "left out" and `None`, and left every null out.

## Fix

Such a field is a property that knows whether it has been set. Such an argument is an `Optional<T?>`, to which a value or null converts. Other options are generated as before.

## What it cost

Code that passed null to get the default now sends `None`, once its types are generated again. For such an argument, `new()` needs its type, and a name needs a cast to `Ref`.

## Tests

"an option with a default can be left out, set to null, or given", in `clients/csharp/test/ClusterTests.cs`, failed before the fix. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix tried. It sent null for seven options with defaults: in fields, in a struct with its own `Default`, in a variant and in an argument, holding numbers, enums and lists. Six arrived as `None`. The one that also has a `skip_serializing_if` for its default still arrived as `Some(100)`, in 3 runs of 3 (`csharp-null-beside-a-skip`).
In one further run, so did two more fields keep their defaults: an `Option<Ipv4Addr>`, and one whose default is infinity.
