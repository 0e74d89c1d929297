# `panic-in-drop`: a panic in an object's `Drop` ended the node

## How it showed

A handler inserted an object whose `Drop` asserts that it holds no gold, and then rejected its task. The node stopped "on a bug outside any handler". A review of fc20509 found it.

## Cause

A rejected task's objects were dropped after its panics had ceased to be caught. So were cached objects, whenever a cell overwrote or evicted them.

## Fix

Both are dropped through `panics::discard`, one at a time, which catches the panic and logs it. Since [every write is read back](too-deep.md), the value that a handler wrote is dropped within
its task, so an object that panics when dropped is `panicked` and is not stored.

## What it cost

Two writes of a thread-local for each cached object that is dropped. No encoding changed.

Rust aborts if a second part of one object panics while the first unwinds. Within a task that is a runaway, and nothing is stored. Such an object that another build
has stored [still ended the process](two-panics-in-drop.md) when it left the cache.

## Tests

In `crates/api/tests/handlers/attempts.rs`, both of which failed before the fix:

- `a_panic_while_a_tasks_objects_are_dropped_costs_only_that_task`
- `a_panic_while_a_cached_object_is_dropped_goes_no_further`

The first case, on a real node, now passes.

## Attempts to break it

A cached object with two parts that panic did end the process. That is [narrowed](two-panics-in-drop.md).
