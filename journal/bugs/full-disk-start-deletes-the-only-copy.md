# `full-disk-start-deletes-the-only-copy`: a refused start deleted most objects

**Fixed.** It was found by an AI model that reviewed the code and had not written it.

## How it showed

A lone node's disk was down to its reserve, and it was started with an earlier manifest. It deleted 9 files of 15, and then said that the data "is left as it is".

## Cause

To make room, a start deleted all that the manifest did not name. It checked that the manifest was whole, and not that it was the latest. Only the log can tell that.

## Fix

[Room is made only in a store that has passed the whole judgement of a start.](../590-judge-first-write-afterwards.md) So on such a disk the log is read twice.

## Tests

`whichever_file_is_amiss_the_store_opens_whole_or_does_once_that_file_is_back`, in `store/tests/refusals.rs`, makes room before half of its starts, and before all that have old files laid over the present ones.
