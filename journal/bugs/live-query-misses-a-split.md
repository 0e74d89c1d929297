# live-query-misses-a-split: a live query on an index stopped for good

**Fixed.** It was found in 0.4 by a model that had not written the code. It was a wrong answer, and needed no fault.

## How it showed

Three players watched the ten newest posts of a room. One task added 40 posts, and 20 more followed. The same function, as a task, then replied 92. The watchers still showed 32, with no error, and stayed there.

## Cause

A gateway follows a digest of the bytes of each leaf that a query has read, and does not follow an index's branches. A leaf splits at 65 keys, and keeps the first 32.
So a leaf of 32 that got 33 more behind those, between two looks of the feed, had just the bytes that it had before. Only its branch showed that all later keys now went to another leaf.

## Fix

An index's leaf counts its splits, so its bytes change whenever it loses a part of its stretch. A leaf that 0.4 stored has no count, which is read as 0, so nothing needs a migration. [610](../610-what-a-live-query-depends-on.md) has the other options.

## Cost

A leaf that has been split has 8 bytes more, and its first split logs it whole. Only format 10 has the field. Maps are stored as before.

## Tests

`crates/unzoned/tests/kit/following.rs` has three, and each failed without the fix: a split at every size of a leaf, seeded bulk changes, and a split of a leaf with the very bytes of 0.4.
