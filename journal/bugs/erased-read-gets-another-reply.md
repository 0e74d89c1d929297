# erased-read-gets-another-reply: after an erasure, a repeated read of events gets another batch

**Open.**

## How it shows

An operator reads events with an `id`, and an account in that batch is erased. The erasure deletes the id with its batch. So a repeat reads afresh, and is `committed` with another reply than the first. The same happens [after `mend`](mend-empties-a-lookalike.md#fix). Nothing of the game's runs twice.

## A cure to try

The batch must go. But the id could keep a tombstone, as after `mend`, and every repeat be rejected as `withdrawn`. That has not been built.

## Its test

`known_bug_a_repeated_read_gets_its_first_batch_or_is_told_that_it_was_withdrawn`, in the test kit's `read_ids.rs`. Before the erasure, a repeat gets the first batch.
