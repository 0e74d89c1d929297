# `mend-empties-a-lookalike`: `mend` takes a game's reply for a batch of events

**Open.** Two AI models that tested the system and had not written it found this, in the fix of [erased-event-stays-in-a-readers-session](erased-event-stays-in-a-readers-session.md).

## How it shows

A game's task for operators replies with exactly the fields of `events::Batch`, and is sent with an `id`. An operator then runs `mend` on `$operator_id`. A repeat of the task is answered with an empty batch.

At first `mend` deleted such an id, so the task ran twice, in 3 runs of 3. That is fixed: the id stays.

## Why it stays

298533c1 stored an id with its reply alone, so only the reply's form can show that a read gave it. To leave those replies would keep erased accounts' events for good, in any world whose readers used ids.
To be hit, a game must reply to operators with a batch, byte for byte. It may then hold the same events.

## Tests

`a_task_whose_reply_looks_like_a_batch_does_not_run_again_after_mend` passes. `known_bug_a_task_whose_reply_looks_like_a_batch_keeps_that_reply_after_mend` is expected to fail.
