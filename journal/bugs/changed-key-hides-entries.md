# `changed-key-hides-entries`: a release changed a key's type, and entries vanished

The manual said that a key's type must never change, and nothing enforced that. An AI model that had not written the collections ran the case on a real node.

## How it showed

A release reordered the variants of a `SortedMap`'s key and the fields of a `Map`'s key. 4 of 4 lookups then gave `None`, with no error. An insertion would have added each key a second time.

## Cause

A sorted map searches by the running build's `Ord`, and a `Map` by the hash of the running build's encoding. Nothing stored said what either had been.

## Fix

A root keeps made-up keys, which each build must order and encode alike. Real keys are checked too, when a node that another build wrote is loaded. A misfit is `wrong_type`.
[307](../307-changed-keys.md) has the options and the costs.

## Tests

`crates/api/tests/changed_keys/main.rs`. Of its first 15 tests, 12 failed before the fix, and the other 3 are changes that must go on working. `format8_maps.msgpack` was written by the `api` crate of 92b0118b.

## What is left

A change that treats all made-up keys as before, and leaves the nodes that a task reads in order, is not seen. It takes a hand-written `Ord` or `Serialize` that changes for a few values only,
or a map that format 8 wrote and that has not been changed since. `known_bug_a_sorted_map_refuses_an_order_that_has_moved_only_one_real_key` has such a case.
Only reading every node would show it, which no task may do.

A key has no samples if it holds a tagged or untagged enum, or a part that refuses all that is made up. Its sorted map is checked only by real keys.
Its `Map` cannot tell a newer variant from a renamed one, so after a rollback one such key makes the other keys of its leaf `wrong_type`. So does a small `Map` with over 4 KiB of samples:
`known_bug_a_newer_variant_holds_up_no_other_key_in_a_hashed_map_without_samples`.

A leaf with a newer variant and one with a renamed variant can have the same bytes, so an answer that a key is absent must be refused for both. A key that is found could be served, but only to read it: after a write the leaf would be this build's, and be checked no more.
That was not built, since the leaf's writers would still be refused.

## Attempts to break it

An AI model that had not written the fix found one more way to hide entries, and three rollbacks that were refused for no reason. [307](../307-changed-keys.md#what-an-independent-attempt-found) has each with its cure.
