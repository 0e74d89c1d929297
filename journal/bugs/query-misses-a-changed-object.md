# `query-misses-a-changed-object`: an index lists an object under a value that it no longer has

**Fixed in part.** The manual has said so since indexes came.

## How it shows

An index's `since` is wrong, or a raised revision reads an indexed field in another way. The index still lists the old value, so a query for the new one misses the object, with no error.

## What was tried

Whenever a task read an object whose indexed fields were not as stored, the runtime looked it up in the index, and gave `unindexed` if it was not there. [The patch](../650-looking-up-on-read.patch) has that.

A model that attacked it found sound games that it broke. In a world of 0.4 whose type had gained an indexed field, and in a game with `rename_all` that gained any field, a page of 250 was rejected as `unsettled`. A cold page of 100 took 86 ms instead of 4. Each lookup of a leaf that was not at hand cost an attempt.

We took it out. It had only been a sample anyway: a query that read no such object still missed it.

## A raised revision

The derives see whether a function of the game's reads an indexed field: `with` or `deserialize_with` on the field, or `from` or `try_from` on the object or on a wrapper. Such an index now notes the revision that listed its objects, and **answers `unindexed` to a higher one until it is filled again.** No object has to be read for that, so it is no sample. Other indexes are as they were, so a game that raises its revision at each release pays only if an indexed field has such a function.

Builds of two revisions run side by side in a rollout, which takes two more rules:

- A lower revision that changes objects lowers the note. So a sweep that ran before the rollout's end does not count.
- A higher revision that stores another value for such a field makes the index unfilled for all. It cannot find the old entry, and after a rollback the lower revision would have missed the object. The first design lacked this. The second missed an object that is opened for writing and left as it is read, which is stored anew too.

It costs those games their queries of that index, from the start of such a rollout to the end of the sweep. `check-release` lists the step. An index that 0.4 filled counts as revision 0.

## A lower revision without a function

A model that had not written that fix found that the note was lowered only by a build that had a function for the field too. But the usual lower revision has none yet. After a rollback, or beside such a node, a query of the higher one gave 53 of 84 objects, with no error.

Now any lower revision lowers a note that is there. That costs one write of the catalog. `a_lower_revision_that_has_no_function_for_the_field_leaves_the_index_to_be_swept_again` failed before. The earlier tests had missed it, since both of their builds have a function.

## What is left

A wrong `since` is still taken at its word. So is a raised revision that changes a field in a way that no derive sees: by a written `Deserialize`, or by giving its name to another field.
The same cure would do for `since`, but a sweep after each new version is just what `since` is there to spare.

## Tests

`a_query_does_not_miss_an_object_whose_indexed_field_a_raised_revision_changes` was the expected failure, in the test kit's tests. The three after it are for rollouts, rollbacks and the indexes that go on.
`known_bug_a_query_does_not_miss_an_object_whose_indexed_field_an_upgrade_changes_despite_since` shows what is left.

## A function that is removed

**Open.** A model that had not written the fix found it on real processes. Revision 1 caps an indexed age at 20 as it reads, and creates a pet of 40. That is stored as 40, and listed under 20.
A build without the function, whether a higher revision or a rollback, reads 40, and its query for 40 commits with nothing. A new sweep mends it.

The check asks only whether *this* build has a function, and only of a higher revision. A cure that we have not tried: any note of a revision says that its lister had a function, so a higher one without is `unindexed` too. For the rollback, spoil the index when what is stored differs from what is listed.

Its test is `known_bug_a_query_does_not_miss_an_object_after_a_revision_has_removed_its_fields_function`.
