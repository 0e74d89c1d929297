# `bad-bit-erases-the-last-write`: a start cut off an answered write, and only then said that it was lost

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

A lone node was killed, and one bit of its last write read wrongly at the next start. That write was then in no file, so it did not help when the bit came right.

## Cause

The log was cut before the receipt was read.

## Fix

[The store is judged before anything is cut.](../590-judge-first-write-afterwards.md) It stays closed until the log reaches its receipt, or an operator accepts the loss. That page has the cost.

## Tests

`whichever_file_is_amiss_the_store_opens_whole_or_does_once_that_file_is_back`, in `store/tests/refusals.rs`, and `a_lone_node_whose_log_is_short_goes_on_once_that_is_mended_or_accepted`, on a real node.
