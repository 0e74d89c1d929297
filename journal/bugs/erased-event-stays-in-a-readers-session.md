# An erased account's event stays in the session of a reader that has stopped

**Open.** Found by an AI model that tested the system and had not written it, by reading.

## How it shows

A reader gets a batch, and sends nothing more. An account with an event in that batch is erased. A later backup has the event, until the reader sends another task or its session ends.
That takes an hour after a kill, by default.

## Cause

A session stores each answer until it is acknowledged, so that a repeat gets the same one. An erasure does not know which sessions have an account's events.

## Why it is not fixed

None of these was built.

- Storing no batch, and reading again for a repeat, breaks the promise that each repeat gets the same answer.
- Ending the sessions that have the event cuts off a reader that is only slow.
- Having the erasure wait for those sessions keeps both promises, and looks right. Each read must then record its session and its batch's accounts, and a task must be able to ask what a session has acknowledged. A handler's host offers neither.

## Test

`known_bug_an_erasure_leaves_an_event_in_the_last_batch_of_a_reader_that_has_stopped`, on a real node.
