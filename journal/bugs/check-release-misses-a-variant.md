# `check-release-misses-a-variant`: a one-way release passed

**Fixed.** It was found by an AI model that tested the system and had not written the code.

## How it showed

An enum with `#[serde(try_from = "u8")]` gained a variant. `check-release` said that nothing had changed, and after the rollback such objects were `wrong_type`. A raised cap in `deserialize_with`, a nested field with `skip_deserializing`, and a struct's own tag passed too.

## Cause

The outline had only the forms that `Deserialize` asks for. It never gave the type a value, and never looked at what `Serialize` writes.

## Fix

Wherever the game's own code reads an integer or a text, the outline records which samples it takes. A sample that is written just as the one before it counts as changed, which shows a cap. A release that takes more is one-way.
A type that takes no sample is "not known", unless its schema lists its values. Each struct is also encoded once, and a new name that it writes and never reads counts as a new field.

It costs a few thousand trial reads for each such field, in `check-release` and at the start of a node that drops fields. A game with a parsed enum now needs a schema to pass.

## What it still cannot see

Samples prove nothing about the values between them: a cap that goes from 1,200,000 to 1,300,000 passes, and so does a text that takes more characters. The manual lists this among the command's blind spots.

## Tests

Those of `cli/release/tests/checked.rs`. Each compares the verdict with a real rollback.
