# Cancelling what `stuck` listed stopped a key's events for good

Found by an AI model that tested the system and had not written it.

## How it showed

While a cell had no majority, `stuck` listed `$forward_events`, and the operator cancelled those, as the manual said. After the repair, no reader got even the new events of those keys.

## Cause

An outbox got a timer only when it was empty, and `cancel` took any timer. The same held for the timers of erasures, ids, kicks, empty channels and listed keys. A panic would have used up all but an erasure's.

## Fix

One table, in `builtin.rs`, lists the runtime's tasks, who starts each, and what `cancel` does. It refuses all but a call's timer, which ends the call. A game's `tx.cancel` finds none of them.
No error uses one up, and no quota refuses one. Refusing every `$` task was too simple: it left no remedy for a call to a service that has been removed.

Two things heal a world that has been harmed. The first event of a key in each span of 10 s sets a timer even if the outbox has events. And `mend` takes what `export` prints, and gives
each outbox, account, list of keys and channel its timer back. It is a command because no task can search the world. A kick that was cancelled has left no trace, so it must be repeated.

## What it cost

`cancel` no longer works on every timer. `tx.cancel` decodes the timer, and `tx.emit` the outbox's last event. Neither was measured.

## Tests

These failed before the fix: `neither_an_operator_nor_a_task_can_cancel_the_runtimes_own_work`, `an_outbox_that_has_lost_its_timer_is_emptied_after_its_next_event` and
`mending_takes_up_all_work_that_has_lost_its_timer_and_harms_no_other`. In the case that first showed it, all 40 later events are now read.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester who had not written the fix reran the case that first showed it, once, on the merged programs: no timer was cancelled, and all 40 later events were read. There was no time to try a new way of breaking it.
