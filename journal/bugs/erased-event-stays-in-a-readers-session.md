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

These were considered, and not built.

- Reading again for a repeat, or editing the stored batch, gives a repeat another answer.
- Ending the sessions that have the event cuts off a reader that is only slow.
- Waiting for those sessions lets an idle reader keep the account locked.

## What it does not cover

A batch that was read before the upgrade is on no list. It goes with its reader's next task, or with its session.
A read that is sent with an `id` leaves its reply for good, as any operator's task does.

## What it cost

In a game that tracks accounts, a read with events writes one more object. A session's first such read also needs the list of all of them, and sets a timer. An erasure takes one more step for each two listed sessions, and at least one.
A reader of one's own may meet `refused`, if it loses an answer and an erasure comes before its repeat.

## Tests

`an_erasure_takes_its_event_out_of_the_last_batches_of_readers_that_have_stopped_and_they_can_go_on` and `a_read_that_is_sent_again_gets_the_same_batch_until_an_account_in_that_is_erased` run on a real node. Both fail without the fix.
