# Generated TypeScript declared one name twice

Found by an AI model that tested the system and had not written it.

## How it showed

A game with the types `Move` and `MoveInput` got two declarations of `MoveInput`, which did not compile.

## Cause

`Input` was added to a name without a look at whether the game had that one. So was the underscore after a reserved name.

## Fix

All names are given out from one set, the game's own first. One that is taken gets underscores, as in C#.

## What it cost

Nothing.

## Tests

`no_two_types_get_one_name` failed before the fix. The case that first showed it now passes.
