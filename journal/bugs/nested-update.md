# `nested-update`: `update` inside `update` lost the inner write

## How it showed

`pay` updated the payee's purse in a `Map`, and within that closure the payer's. A player who paid himself had 100 gold more. A review of fc20509
found it.

## Cause

`update` runs its closure on a copy of the value, and stores the copy afterwards, over whatever the closure has done to that entry through `tx`.
An inner `insert`, `remove`, `discard`, `clear` or `delete` was undone in the same way. An inner `get` or `page` showed the value from before the
closure's changes, so an item that had been taken out could be found and given away a second time.

## Fix

While the closure runs, its entry is `in_use`, as an object is behind a write guard (`collections/updating.rs`). Every method that would read or
change it fails before it has done anything. Other entries, and other maps, work as before. A queue hands no value to a closure, so it has no such case.

## What it cost

One allocation for each change to a map. A handler that read the old value through the map, from within the closure, now gets `in_use`. No encoding changed.

## Tests

In `crates/api/tests/handlers/collections.rs`. The first two failed before the fix.

- `paying_oneself_within_an_update_makes_no_gold`
- `an_entry_that_is_being_updated_is_in_use`, for ten methods
- `other_entries_and_other_maps_can_be_used_within_an_update`

The first case, in the test kit, now passes.

## Wrong guesses

Comparing the entry before and after the closure catches the writes, but not the stale reads.

## Attempts to break it

A closure filled a tree of tiny objects around its own entry, and another emptied it, for the first, a middle and the last key, with the entry kept and removed. The map was right each time.
That is now `an_update_is_stored_however_its_closure_reshapes_the_tree`.

The entry was also reached through a second handle, through one with other types, and by a page. Each was `in_use`. A closure that panicked, in a handler that caught the panic, left the entry as it was.
