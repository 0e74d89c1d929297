# `silent-address-hides-the-next`: the Rust client and nodes never try a name's second address

**Fixed.** Nothing was lost, but nobody could connect.

## How it showed

A name had an IPv6 address that swallowed packets, and an IPv4 address that worked. The client gave up after 15 s. Nodes that announced such a name did not find each other.

## Cause

It waited on one address after another, and its one time limit covered them all. So every attempt was spent on the first.

## Fix

Each address has a head start of 250 ms, and then the next is tried as well, with the two families taking turns (`crates/client/src/dial.rs`). Node and browsers do that by themselves.
.NET's `ClientWebSocket` does not, which is why the C# client makes its own connection. Nodes call their peers with the Rust client's function.

## Tests

`an_address_that_is_silent_or_refuses_does_not_hide_one_that_works`, and its twin in C#. The first fails without the head start.
Three real nodes were also started with such a name, in a private network with its own hosts file. None was ready after 25 s before the fix, and all were after it.
