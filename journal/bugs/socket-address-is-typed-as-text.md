# `socket-address-is-typed-as-text`: clients' types called a `SocketAddr` in a struct a string

It was found by the author of the fix of [types-differ-from-the-wire](types-differ-from-the-wire.md), and is what is left of that.

## How it showed

A game's struct has a `SocketAddr`. The generated TypeScript and C# gave the field the type of a string, but it travels as a version, bytes and a port. C# threw as it read one.

## Cause

`schemars` gives a `SocketAddr` the very schema of a `String`, with no format by which to find it. Only an argument's or a reply's own Rust type has a name that we can see.

## Fix

The prelude's `JsonSchema` derive looks at the Rust name of each field's type, which sees through aliases, and marks the field if a socket's address is in it (`crates/api/src/annotations/`).
Such a field is `unknown` in TypeScript and a `Value` in C#, as an argument of that type is. A field with a serializer of its own keeps its type. `check-release` ignores the mark.

A generic struct has one schema for `String` and for `SocketAddr`, so the field that holds it is marked, and not its own. To send the address as text would change the wire for clients that have shipped.

## Without the prelude's derive

In 92b0118b, a struct that derives `schemars::JsonSchema`, as one from another crate does, was still typed with a string. So was a `#[serde(transparent)]` or `into` type that names the address by an alias.

Now a plain string keeps its type only if the prelude's derive vouches for it, and `types` warns of the others. [314](../314-strings-that-somebody-vouches-for.md) has the design, and the options that lost.

## What is left

`#[schemars(with = "String")]` and `schema_with` are believed, though they can lie.

## What it cost

The types must be generated again. A list or a map with addresses in it has no type as a whole. A true string in a type without the prelude's derive has none either.

## Tests

`a_socket_address_in_a_struct_is_not_typed_as_a_string` and `a_socket_address_is_found_wherever_it_is_and_a_string_stays_one` fail without the fix. In C#, "a socket's address in a struct is read, and can be sent back" runs on a cluster.
`a_socket_address_is_not_typed_as_a_string_by_the_derive_of_schemars` and `no_type_can_hide_a_socket_address_in_a_string` fail if every string is believed. `the_strings_of_a_games_own_types_stay_strings` guards the other side.

## Attempts to break it

An AI model that had not written the fix generated TypeScript for addresses in a struct, an option, a list, a tagged variant, a newtype and a transparent one, and none was a string. Of three such derives compared with 298533c1, two had the same schema but for the mark, and the transparent type gains a definition. It ran no client, and did not generate C#.
