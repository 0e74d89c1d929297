# `erasure-forgets-anothers-id`: an erasure forgot an id that another task had taken, and that task ran twice

Found by an AI model that tested the system and had not written it.

## How it showed

An operator's `$read_events` had the id `job-1`. `track-ids` listed it, and it expired. A grant then used the same id. A player of the old batch was erased, and the grant's repeat ran again. It showed in 3 runs of 3.

## Cause

A read lists its id, [so that an erasure finds its batch](erased-event-stays-in-a-readers-session.md). Expiry deleted the id and left that entry, and the erasure deleted whatever had the name by then.

The author of the fix found the same mistake in `mend`. That deleted any operator's id whose reply had the form of a batch, and a game's own task may reply with that type.

## Fix

One function forgets ids, for expiry and for erasures, and takes them off both lists (`forget_ids` in `api/src/accounts/ids.rs`). Entries that were left earlier are still stored, so an erasure also checks that the id has the listed batch.

`mend` forgets no id. It empties the batch, and adds the events to `more`, so a reader reads again and loses nothing. A game's own task that replies with a batch cannot be told from a read of format 7, so its repeat gets the empty batch too, but it does not run again. In a session, `mend` only withdraws an answer, and a repeat of that is refused, never run.

## What it cost

The expiry of an operator's ids touches the list of reads' ids. An erasure skims each reply that it is about to forget. A task that has run twice stays so.

## Test

In the kit's `read_ids.rs`: `an_erasure_spares_an_id_that_a_read_had_until_it_expired`, `an_erasure_spares_an_id_that_an_earlier_release_has_left_listed_as_a_reads` and `a_task_whose_reply_looks_like_a_batch_does_not_run_again_after_mend`. All three failed before the fix.

## Attempts to break it

An AI model that had not written the fix reran the first case, which now passes. For 45 s on three nodes, six clients then shared 72 ids between 400 grants, 138 reads and 49 other tasks, while ids expired, 27 players were erased, `mend` or `track-ids` ran 10 times and a node was killed. None of 957 repeats within its period got another answer. A game's task whose reply has the form of a batch no longer runs again after `mend`, but its repeat gets the emptied batch in place of its first answer.
