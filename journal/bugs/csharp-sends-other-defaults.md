# csharp-sends-other-defaults: a field that C# had not set was stored with a wrong value

**Fixed.** It was found in 0.4 by an AI model that tested the system, and had not written the code. It stored wrong data, in plain use.

## How it showed

`new Privacy { Nick = "ann" }` was committed with `shown_to: Everybody, filters: []`. The game's defaults were `Nobody` and `["swearing"]`, and TypeScript's `{nick: "ann"}` got those. So did the same C# source, while no task replied with that type.

## Cause

A type that travels both ways has one class, made from the reply's schema, in which every field is required. So all were always sent. Only numbers, booleans and strings started as the game's default: an enum started as its first variant, a list or a map empty, and a tuple as zeros.

## Fix

Such a field starts as the game's default wherever the schema says surely what that is. Otherwise, as for a struct, an address, an infinite number or a map with integer keys, it is a property that is left out until it is set. To read it before that throws, and guesses nothing.

To give arguments classes of their own, as TypeScript has, was the other option. Then a reply could not be sent back, and games' C# would have stopped compiling.

## Cost

`Filters = { "x" }` now adds to a default that is not empty, and throws if the default is not known. `Filters = new() { "x" }` replaces it.

## Test

"a field that is not set has the game's default, though replies have the same class", in `clients/csharp/test/ClusterTests.cs`, with twelve kinds of field. It failed without the fix.

## What an attack found

A default that was a map with `bool` keys was sent with the key `"true"`, and rejected. JSON writes every key as text. A default now counts as unknown if a key reads as a number, a boolean or an address, and is left out until it is set. The test is `a_default_is_not_known_if_its_keys_may_have_been_other_than_text`.
