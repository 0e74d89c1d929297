# kind-misses-its-singleton: `--kind` left out a singleton

Found by an AI model that tested the system and had not written it.

## How it showed

`export --kind house` exported nothing of a world that had `Ref::<House>::singleton()`, and exited with 0.

## Cause

The flag became the prefix `house/`, and a singleton's key has no slash.

## Fix

Without `--prefix`, the nodes select by kind.

## What it cost

Nothing.

## Tests

`a_kind_includes_its_singleton`, in `cluster/tests/cluster/exporting.rs`, failed before.

## Attempts to break it

An AI model that had not written the fix tried. It listed a singleton in six ways: by its kind, by the start of its kind's name, after keys at and before it, and with two prefixes. Each list and total was right.
