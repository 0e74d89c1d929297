# `kept-fields-change-places`: an older build swapped the values of an object that is written as a hash map

Found by the author of a fix, by reading.

## How it showed

Only in a test. An object has `#[serde(into = "HashMap<String, Sword>")]`, and its swords have a field that the build does not know. After a write, the swords were under each other's keys.

## Cause

The value was encoded twice, once with its sets marked. A place in one encoding was used for the other, and each conversion has another order.

## Fix

It is encoded once, and the marks are taken out of that (`schema/unknown.rs`).

## What it cost

Nothing. Values that were swapped stay so.

## Tests

`an_object_that_is_written_as_a_hash_map_keeps_unknown_fields_under_their_own_keys`, in `crates/api/tests/handlers/rebuilds.rs`, failed before the fix.

## Attempts to break it

An AI model that had not written the fix reports this.

Eighteen objects of up to 70 entries were written through a `HashMap`, and their values gained a field. After a rollback on a real cluster, the older build read all 18 with each value under its own key, and added an entry to 12. They were not read again from their stored bytes after that write, so this is weak evidence.
