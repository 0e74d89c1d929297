# `types-differ-from-the-wire`: a generated type was not what was sent

Found by an AI model that tested the system and had not written it.

## How it showed

`types` called an `Ipv4Addr` a string. It arrived as `[127, 0, 0, 1]`, and a string was `bad_arguments`. A `u128` was typed as a list of numbers, which could not be sent, and a unit struct as `null`, though it arrives as `[]`.

## Cause

`schemars` describes the form that serde writes for people, and MessagePack gets the other.

## Fix

The schemas of IP addresses and UUIDs are put right, for both languages and for `call` (`cli/schemas.rs`). A unit struct is `unknown`. An integer of 128 bits may be sent as its 16 bytes.
A `SocketAddr` has the schema of any string. So it is `unknown`, with a warning, where an argument's or a reply's own type names it. Inside a game's struct it was [still typed as a string](socket-address-is-typed-as-text.md).

## What it cost

Files that were generated with such types must be made again. Nothing changed on the wire.

## Tests

`a_type_is_what_travels_and_not_what_serde_would_write_for_people` and `an_integer_of_128_bits_is_taken_as_json_shows_it_which_is_sixteen_numbers` failed before the fix. The C# client's tests send an address to a cluster and back. No test has a `Uuid`. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix tried. It generated both languages' types for a `Uuid`, an `IpAddr`, an optional `Ipv6Addr`, a list of `Ipv4Addr`, an `i128`, a `Duration` and a `char`, and sent each reply back as an argument. Both clients read all seven, and the node took them back. A map whose keys are UUIDs or addresses is read too, but its keys are strings such as `127,0,0,1` in TypeScript and `[127,0,0,1]` in C#.
