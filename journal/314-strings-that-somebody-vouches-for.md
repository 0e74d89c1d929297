# Strings and defaults that somebody vouches for

## The problem

Clients' types are made from the schemas of `schemars`, which leave out two things. A `SocketAddr` has the very schema of a `String`, though it travels as a map. And a default that would be skipped is not given.
The prelude's derive marked both where it could see them. Each type that it could not see was [still wrong](bugs/socket-address-is-typed-as-text.md): one with the derive of `schemars`, and a `transparent` or `into` one that names the address by an alias.

## Strings

The rule is turned round: a plain string is believed only if the name of its field's Rust type is made of known types.

| option | what became of it |
|---|---|
| Catch the address in the generator | There is no hook. Its schema's name and id are a string's too |
| Believe every string in a field of a type with our derive | Unsound: another crate's `transparent` type around an address is inlined there as a plain string |
| A trait for types that are vouched for | It cannot be asked of a generic field without a new bound, and new bounds in this derive [have broken programs before](bugs/more-derives-no-longer-compile.md) |
| Walk the type's name and its schema side by side | It needs a parser and a case for each container. Not built |
| Stamp each string and `$ref` with its field's type, and register each type with our derive as it is described | **Chosen** |

The verdict must wait until all schemas are made, since types that hold each other are not registered in time. A doubt then spreads along `$ref`s, up to the next field with a stamp of its own.
`Labelled<String>` and `Labelled<Host>` share one definition, so a doubt of the second takes the string's type from both.

A `transparent` type has no definition of its own unless it has an attribute, so a transform there would have changed generated names. Its field's type is wrapped in one that registers it and forwards all else.
`call` still takes each string at its word, or `name=123` would become a number.

## Defaults

The first plan gave a `Value` to a field that may be skipped and has no known default. But the field's type is known, and a `Value` that is missing is nil, which is the same mistake. It is an `Optional<T>`, whose `Value` throws if it is not set.
A plain `#[serde(default)]` was null too, even with our derive. It is now read as the type's default.

## What it costs

The TypeScript and C# of Tidefall and Meadow are the same as with 92b0118b, and so is Tidefall's outline for `check-release`. A true `String` in another crate's type, or beside one in a tuple, loses its type, with a warning.
