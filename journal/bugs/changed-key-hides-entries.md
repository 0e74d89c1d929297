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

## A second attempt

Two cases were left, each with an expected failure. Both tests are now ordinary ones.

**An order that moves only a few real keys.** A key that is not found is now also looked for where a derived `Ord` would have put it, which serde can tell. If it is there, the task is `wrong_type`. That needs nothing stored, so it covers format 8, and it never refuses wrongly, since it has found the key.
It is done only for a key with a part of the game's own, whose samples are in the derived order. It costs a miss or an insertion one encoding for each comparison of a second search, which ends in the same leaf unless the order differs.

**A newer variant in a `Map` without samples.** A key that is found has the very bytes that were asked for, so `get` serves it whatever lies near it.
An answer that a key is absent is still refused, since a leaf with a newer variant and one with a renamed variant can have the same bytes. So is a write, after which the leaf would pass for this build's. Those are refusals, and no wrong answers.

## A page could skip entries

A moved key that was the first or the last of its leaf left that leaf in order. A scan returned it out of place, and a page that ended on it went on from the key's new place, past entries that nobody had seen.
**Now each node that a scan, a change or a merge reads must lie within the bounds of the branches above it.** So to page through a map once, after a release, proves its order.

`to_page_through_a_sorted_map_is_refused_whichever_key_a_new_order_has_moved` moves each of 32 keys by four distances. It failed before, at the first.

## What ac1c0aa7 left

**No check within a task can close the family.** If a new `Ord` moves one key into a range, that key lies in a leaf which the range has no reason to read.
A lookup could also miss if the old order was hand-written too, or if the key holds a tagged or untagged enum, and so has no samples. So could one in a `Map`, if a hand-written `Serialize` changes for a few values.

| a cure for all | why not |
|---|---|
| Each build reads the whole map before it trusts it | [Built](../560-the-last-wrong-answers.md#a-range-and-a-new-order). It passes the test, but a range of a sound map of 33,000 entries is then `too_large`. Every release would stop every large map until a sweep had passed, and a sweep does not know a map's type |
| A second tree, by hash, that says which keys exist | Not built. It doubles each insertion, and does nothing for ranges |
| The stored bytes decide the order, and `Ord` does not | Not built. It closes the family, but refuses `Reverse` and every hand-written order, which 92b0118b allows |

## The compiler proves the order

A lookup or a range now compiles only for a key whose order and encoding are derived, down to its last part. `#[map_key]` derives them itself, so a written one conflicts with it. Such a key changes only with its definition, and samples show that.
[746](../746-the-compiler-proves-a-keys-order.md) has the options and what it costs games. The second search of [the second attempt](#a-second-attempt) could no longer find anything, and is deleted with its test.

The expected failure, a range under an order that has moved one key, no longer compiles. `crates/api/tests/ui/map_keys.rs` pins that error and the others, and its lookups compiled before.
What can still be written with such a key is a page, and `a_map_of_format_8_is_refused_under_an_order_that_has_moved_only_one_real_key` shows that it is refused.

## An integer that becomes a reference

A model that had not written that fix changed a sorted map's key from `u64` to a `Ref`. Both are stored alike, but a reference sorts as text. With the keys 77 and 10,000 to 12,000, a lookup of 77 gave `None`. An integer's samples are 1, 2 and -1, and 1 and 2 sort alike as text.

To add 9 and 10 to the samples was not built. Stored roots would have lacked them until their next change. And a build that also lacks one of a root's variants would have looked like a rename, so a sound map would not have opened.

Instead, a build that brings new samples takes the stored ones that differ only in a 1 and a 2, and asks where a 10 would go. If that is between them, and the root has no such sample, it is `wrong_type`. Nothing that is stored changes, so that covers the roots of 0.4, and builds can run side by side. It is done once for each thread and root's samples.
`a_reference_does_not_sort_as_the_integer_that_it_replaces`, in `key_type.rs`, failed before.

## What samples cannot show

- A map that was filled under a written order has no note of that. If the derived order that replaces it differs for a few real keys only, those can be missed. The upgrade step is to page through once, which finds them.
- A root of format 8 has no samples until its first change, and a type with over 32 KiB of them has not all. Only the real keys that a task reads are checked then.

## Attempts to break it

An AI model that had not written the fix found one more way to hide entries, and three rollbacks that were refused for no reason. [307](../307-changed-keys.md#what-an-independent-attempt-found) has each with its cure.
