# `write-does-not-store-an-upgrade`: a sweep committed, and migrated nothing

Found by an AI model that built a game on the runtime and had not written it.

## How it showed

A type got a version 2, and a task did `tx.write(object).map(drop)` for each object. Every task committed, and `inspect` still said version 1.
The manual said that an upgrade is stored when the object is next written. Whoever trusted the sweep and deleted the old type could no longer read those objects.

## Cause

A write guard counted as a write only once it was dereferenced mutably. That spares a clone and a log entry when a handler takes the guard and then finds nothing to do.
The same went for all else that is mended on reading: an added field, an alias, and a field that is to be dropped.

## Fix

A guard that has changed nothing leaves its object as `Opened`. When the task ends, that is written unless the store has just what this build would write:

1. A codec has decoded it, which proves that.
2. This build has written it, in this version, and has no field to drop from it.
3. Otherwise it is encoded and compared.

An object with fields that the build does not know is left alone.

## What I did not take

- Comparing versions only. It cures the report, and leaves the sweep before an alias is deleted just as false.
- Writing whatever another build has stamped. Every deploy would then rewrite each object that a guard only looks at, and during a rollout again and again.
- Deciding when the guard is taken. Every ordinary write would pay for that. Now only a guard that has changed nothing does.

## What it costs

A guard that changes nothing, on an object without a codec that another build has stored, costs one encoding. If the object has a `HashMap`, it is written once for each build, as its order differs.

## Tests

`crates/api/tests/handlers/sweeps.rs`. Four of its six failed before the fix. The others are the controls: a map's `update`, and what must not be written.
