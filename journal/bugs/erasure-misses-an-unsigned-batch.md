# `erasure-misses-an-unsigned-batch`: an erasure ended, and a read's id still held the account's event

The manual admitted it, while [its family](erasure-misses-untracked-data.md) was listed as fixed.

## How it showed

Format 8 stored an event without tracking, and so without its emitter. An operator read it with an `id`, before or after the upgrade. `track-accounts --unsigned forget` then had the erasure wait until the event had been read,
and the erasure ended. The id kept the batch until it expired. By reading, so did the reader's session until the batch was acknowledged.

## Cause

A batch is listed with the hashes of its events' emitters. An event with none added nothing, so the batch seemed to be nobody's.

## Fix

A batch counts as the account's unless it is known that each of its events names an emitter. Format 9 notes that beside the hashes, and a batch that format 8 listed never has the note.
With `--unsigned keep` the operator has said that such events are nobody's, and their batches stay.

So the first erasure after `forget` withdraws every batch that format 8 listed. That costs a repeat of such a read its stored reply: it reads afresh.

A batch of format 7 is on no list, and only [`mend`](mend-empties-a-lookalike.md) withdraws it, as before.

## Tests

`an_erasure_finds_a_batch_with_an_event_that_format_8_stored_without_tracking` plants the old event's bytes, and failed with the id as a trace.
`an_erasure_spares_a_batch_that_is_known_to_have_only_others_events` holds the other side.
