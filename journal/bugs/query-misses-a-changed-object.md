# `query-misses-a-changed-object`: an index lists an object under a value that it no longer has

**Open.** The manual has said so since indexes came.

## How it shows

An index's `since` is wrong, or a raised revision reads an indexed field in another way. The index still lists the old value, so a query for the new one misses the object, with no error.

## What was tried

Whenever a task read an object whose indexed fields were not as stored, the runtime looked it up in the index, and gave `unindexed` if it was not there. [The patch](../650-looking-up-on-read.patch) has that.

A model that attacked it found sound games that it broke. In a world of 0.4 whose type had gained an indexed field, and in a game with `rename_all` that gained any field, a page of 250 was rejected as `unsettled`. A cold page of 100 took 86 ms instead of 4. Each lookup of a leaf that was not at hand cost an attempt.

We took it out. It had only been a sample anyway: a query that read no such object still missed it.

## What might work

`check-release` could say which indexed fields a build reads in another way. Or a page could fetch all its lookups at once.

## Test

`known_bug_a_query_does_not_miss_an_object_whose_indexed_field_a_raised_revision_changes`, in the test kit's tests.
