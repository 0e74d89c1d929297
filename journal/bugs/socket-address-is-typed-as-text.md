# `socket-address-is-typed-as-text`: clients' types call a `SocketAddr` in a struct a string

**Open.** It was found by the author of the fix of [types-differ-from-the-wire](types-differ-from-the-wire.md), and is what is left of that.

## How it showed

A game's struct has a `SocketAddr`. The generated TypeScript and C# give the field the type of a string, but it travels as a version, bytes and a port.

## Cause

`schemars` gives a `SocketAddr` the very schema of a `String`, with no format by which to find it. Only an argument's or a reply's own Rust type has a name that we can see.

## What was considered

Nothing was built.

- To send it as text would change the wire for clients that have shipped.
- A reply's type need only be `Serialize`, so there is no value of it to inspect when the types are generated.

## Test

`known_bug_a_socket_address_in_a_struct_is_not_typed_as_a_string` is expected to fail.
