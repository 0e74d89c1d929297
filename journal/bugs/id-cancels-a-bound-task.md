# `id-cancels-a-bound-task`: a player could still choose among rolls

Found by a model that had not written the code, in an attack on [binding](../740-a-draw-binds-its-task.md). No release had binding.

## How it showed

A player sent a gamble with an `id`. If no answer came at once, it sent a cheap task with the same id from a second session. That committed, so the bound task was answered as its repeat and never ran.
With two of five nodes killed, the player had 11 wins and no fine, and gave up 9 bound tasks.

## Cause

Binding held the session, but not the id.

## Fix

A task that is bound *claims* its id in the same log entry (`cell/src/leader/run/id_claims.rs`). Any other task with that id gets `busy` before its handler runs, or `unavailable` if it cannot get the objects that show this.
Once the bound task has committed, the other is its repeat. If it is rejected, the id is free.

The claim names the session, and is stored in the account's usage, which every task that uses up an id writes anyway. It counts only while that session has a task bound with that id.
So a restore, or a session that is deleted, cannot block an id for good.

To claim an id the task must have it, so [a draw counts only from then on](id-binds-a-careful-task.md).

| other option | why not |
|---|---|
| Run a bound task whatever its id holds | Two tasks with one id would take effect |
| A mark in the id's own object | Expiry, erasure, `track-accounts` and `mend` take that object for a reply, and no list would have a mark that was left behind |
| Trust the claim, and never look at the session | Every way in which a binding ends would have to clear it, also those that do not have the usage |

## What it costs

A task with a new id reads its account's usage once more. That was not measured. A task with no id passes a few more branches. A bound task with an id writes the usage twice, and needs it even to be rejected.
The usage has one more field at its end, and the same bytes as before while it has no claim. A claim that is left behind stays until its id or session is bound again, or the account is erased.

Operators have no usage, so their tasks claim nothing. An operator can still give up its own bound task in this way.

## Tests

`a_second_session_cannot_use_the_id_of_a_bound_task` and `an_id_is_free_again_once_its_bound_task_is_rejected_or_its_session_has_gone`, in `cell/src/leader/scenes/bindings.rs`. Both fail without the fix.

The tester's script no longer ends, since it waits for the second session's answer before it restarts the nodes. In a copy that waits only 12 s, neither session had an answer during the outage.
Then both got the fine's reply, and the bank had that one fine. The script's control passes as it is.
