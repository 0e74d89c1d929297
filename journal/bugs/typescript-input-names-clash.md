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

## Attempts to break it

An AI model that had not written the fix tried. It was tried with 11 types named to clash, such as `MoveInput_`, `MoveInputInput`, `Record_`, `RecordInput` and `Int64`. Each got a name of its own, the task's arguments used the right ones, and the file passed `tsc --strict`.
