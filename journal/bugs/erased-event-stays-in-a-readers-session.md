# An erased account's event stayed in the session of a reader that had stopped

Found by an AI model that tested the system and had not written it, by reading.

## How it showed

A reader got a batch, and sent nothing more. An account with an event in that batch was erased. A later backup had the event, until the reader sent another task or its session ended.
That takes an hour after a kill, by default.

## Cause

A session stores each answer until it is acknowledged, so that a repeat gets the same one. An erasure did not know which sessions had an account's events.

## Fix

A read lists its session, its `seq`, and hashes of its batch's accounts and keys (`api/src/events/batches.rs`). After the events, an erasure withdraws those answers that have one of its own.
A reader that has had its answer notices nothing. One that asks for it again can be given neither the same answer nor another, so it gets the error `refused`. It opens a new session and loses nothing, since cursors are durable.

A read that is sent with an `id` also stores its reply there. So it lists the id with the same hashes, and an erasure forgets that id. A repeat then reads afresh, which does no harm.

These were considered, and not built.

- Reading again for a repeat, or editing the stored batch, gives a repeat another answer.
- Ending the sessions that have the event cuts off a reader that is only slow.
- Waiting for those sessions lets an idle reader keep the account locked.

## Batches that were on no list

The author of the fix found three sorts that it missed.

| the batch | cause | fix |
|---|---|---|
| came by repeating an `id` | No handler runs for a repeat | If an operator's repeat has a batch for its reply, the cell runs `$list_repeat`, which lists the session with the id's hashes. It goes by the reply, since a repeat may name any task |
| was read in a build without tracking | That listed only events that a tracked player had emitted | Every batch is listed |
| was read before the upgrade | Format 7 listed none | `mend` takes operators' ids and sessions, and withdraws or [empties](erasure-forgets-anothers-id.md) each unlisted reply that is byte for byte a batch |

We had thought that `mend` could not tell a batch from other replies, since a session stores no task's name. Its form is enough, unless a game's own task for operators replies with that very type.
`mend` does not list such a batch for a later erasure: it has no emitters, and its account may be erased already. No task can search the world, so this step needs the operator, as `track-ids` does.

## What it cost

A read with events writes one more object. A session's first such read also needs the list of all of them, and sets a timer. An erasure takes one more step for each two listed sessions, and at least one.
It takes one more for each 128 reads that had an `id`, and at least one.
A reader of one's own may meet `refused`, if it loses an answer and an erasure comes before its repeat.

## Tests

`an_erasure_takes_its_event_out_of_the_last_batches_of_readers_that_have_stopped_and_they_can_go_on` and `a_read_that_is_sent_again_gets_the_same_batch_until_an_account_in_that_is_erased` run on a real node. Both fail without the fix.
`a_reads_id_keeps_its_batch_until_an_account_in_that_is_erased` is for ids.
`an_erasure_finds_a_batch_that_a_reader_got_by_repeating_an_id` and `an_erasure_finds_a_batch_that_was_read_in_a_build_without_tracking` failed before their fixes. `mend_removes_the_batches_that_are_on_no_list_and_no_other_reply` is for the third sort.

## Attempts to break it

An AI model that had not written the fix left 9 readers with 144 unacknowledged batches on three nodes, erased 10 of 50 accounts while a node was killed, and then killed each node in turn. In both runs a backup had no erased event, the 72 repeats whose batches had one were refused, and the other 72 got the same answer. When a proxy lost a batch and an erasure came before the repeat, the `events` command opened a new session and printed all 60 other events, in 63 lines. The command of 298533c1 exited with 1 there, and a second run, by the new command, got the rest.

An AI model that had not written the fix stored a batch under 300 reads' ids on three real nodes, and killed one during the erasure. A later backup had none of them, and six other ids kept their replies (one run). It found that a read's id never expires, as in 298533c1. If `track-ids` lets one expire and another task reuses it, an erasure forgets that id, and the task ran twice in 3 of 3 runs.

An AI model that had not written the fix sent about 2,200 operators' tasks with ids on three real nodes, mostly repeats and some under other tasks' names, while six accounts were erased and each node was killed (three runs). Every id without an erased event kept its first answer, no task ran twice, and a backup had no erased event. In a world stored by 298533c1, `mend` took 81 copies of an erased event down to none, and 40 other ids kept their replies. It found that `mend` also deletes the id of a game's own task whose reply has exactly a batch's fields, which then ran twice in 3 of 3 runs.
