# `two-panics-in-drop`: two panics while one cached object is dropped end the node

**Open.**

## How it showed

It is what is left of [`panic-in-drop`](panic-in-drop.md). An object has two parts whose `Drop` panics. A task reads it, and the process aborts when it leaves the cache.
The build that has those `Drop`s cannot store such an object, so an earlier one must have. Nothing is lost, and the node can be restarted.

## Cause

Rust aborts if a second panic begins while the first unwinds. That cannot be caught, and outside a task there is no call to bar.

## Fix

None yet. **One was built, and dropped.** Objects that had been decoded from stored bytes were dropped on a thread of their own. At a second panic the panic hook, which runs before the abort, never returned,
and a new thread took over and leaked that type. The process lived, and went on dropping other objects. But a thread in the hook holds the standard library's lock on it, so the next `take_hook` hung for good, as the test
harness showed. Every game would also have paid a lock and a queue for each such object, and had its leaders wait for that thread. A hang is worse than a restart.

Left to try: drop a copy of each object within the task that decodes it. The abort would then be a runaway, but each object that is read from disk would be copied once more, and this one could not be read at all.

## What it cost

Nothing.

## Tests

`two_panics_while_one_cached_object_is_dropped_go_no_further`, in `crates/api/tests/handlers/attempts.rs`, is expected to fail.
