# `mend-empties-a-lookalike`: `mend` made up a reply for a task that looked like a read of events

Two AI models that tested the system and had not written it found this, in the fix of [erased-event-stays-in-a-readers-session](erased-event-stays-in-a-readers-session.md).

## How it showed

A game's task for operators replied with exactly the fields of `events::Batch`, and was sent with an `id`. An operator then ran `mend` on `$operator_id`. A repeat of the task was answered with an empty batch, which no task had given.

## Cause

298533c1 stored an id with its reply alone, so only the reply's form can show that a read gave it. To leave those replies would keep erased accounts' events for good, in any world whose readers used ids. So `mend` guessed.

## What failed

At first `mend` deleted such an id, so the task ran twice, in 3 runs of 3. Then it kept the id, and emptied the batch.
We left that open, since the two cases look alike. But that rules out only a right guess, and not a refusal.

## Fix

- `mend` takes only the replies of the operators whom `--read-as` names. If it meets such a reply and nobody is named, it stops and asks.
- It never writes a reply. The id keeps a tombstone: one byte that no MessagePack has.
- A repeat has its own task's name, which the id lacked. `$read_events` reads afresh, and any other task is rejected as `withdrawn`.

A fresh read leaves the tombstone in place. If it stored its batch there, a repeat of the game's task would get that.
The rejection has a code of its own, since it says that the task *has* committed. In a session a repeat is `refused`, as before.

## What it costs

One more flag for `mend`, and one more code. A named operator's lookalike still loses its reply, but by order, and nobody gets a false answer.

## Tests

`a_task_whose_reply_looks_like_a_batch_keeps_that_reply_after_a_mend_that_does_not_name_its_operator` was the expected failure. `a_read_whose_batch_mend_has_withdrawn_reads_afresh` is new.
`a_task_whose_reply_mend_has_withdrawn_gets_no_other_and_does_not_run_again` replaces `a_task_whose_reply_looks_like_a_batch_does_not_run_again_after_mend`, which took the made-up reply. `mend_removes_the_batches_that_are_on_no_list_and_no_other_reply` has all three on a real node, and fails with the program of 92b0118b.
