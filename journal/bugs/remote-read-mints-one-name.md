# `remote-read-mints-one-name`: in a remote read, every insert was given the same name

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

On three idle nodes, a handler read another cell's object, inserted twice, and tried again on `already_exists`. It was barred as a runaway in 5 runs of 7.

## Cause

The task seemed only to read, so it was run in the object's cell. That host could not mint either, and gave `KIND/~0.` each time.

## Fix

It now gives placeholders that all differ. The read is declined as before, and the task gathers its objects like any other. See [`batch-mints-one-name`](batch-mints-one-name.md).

## What it cost

Nothing.

## Tests

`a_remote_read_is_given_no_name_twice`, in `crates/cell/src/leader/tasks/scenes/dice.rs`, failed before the fix, with the second insert refused. It then asked that no name be given at all, and now asks that all differ.

In the case that showed it, all 12 tasks now commit. That is one run of a case that depends on timing.

## Attempts to break it

An AI model that had not written the fix ran 1,200 tasks on three nodes that each read an object which had just been written through another node. A quarter of them then made three maps and inserted three objects. The nodes counted 1,299 remote reads and 204 declined ones. All 900 objects had names of their own and the right values, and no attempt saw `already_exists` for one.
