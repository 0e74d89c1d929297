# `id-binds-a-careful-task`: a session hung because an id's cell was down

Found by a model that had not written the code, in an attack on [binding](../740-a-draw-binds-its-task.md). No release had binding.

## How it showed

A task asked for all its objects before it drew, as the manual advises. It had an `id` whose cell was down. Its session had no answer for 30 s, until the nodes came back. A task that did not draw was `unavailable` at once.

## Cause

[The handler runs even while its id is missing](id-skips-checks.md). It drew, could not finish, and was bound, though no draw had decided that need. The same held for the account's usage, which counts ids.

## Fix

While a task lacks its id or the usage, its attempt ends at the first draw. Whatever the handler asks for after that is missing, and is not noted as a need. The task is not bound, and waits or is rejected like any other.

It would not do only to leave the draw uncounted. The objects of the drawn outcome would still be fetched as guesses, and could decide where the task travels and how long it waits. A player could then give up a roll that it has seen wait.

## What it costs

A task that draws no longer fetches its id and the objects of its outcome together, unless those are among its usual ones. So it may wait for one more round trip.

## Test

`a_task_that_lacks_its_id_or_its_accounts_usage_is_unavailable_whatever_it_would_draw`, in `cell/src/leader/scenes/bindings.rs`. It fails without the fix. The tester's script and its control now have all 40 tasks answered.

## The soak, run again

[The tester's soak](../740-a-draw-binds-its-task.md#three-soaks-by-a-tester) failed on this fix. It demands that a task which draws first is never rejected for an object that is out of reach, and 1,238 were.
For a task with an id, that is what the fix intends. All its other checks held, with 29.9% of 80,037 commits won.
A copy makes that demand only of tasks with no id. It passed on a game that tracks accounts: 292 such rejections, all of tasks with an id, and 29.8% of 44,929 commits won.

## What is left

In a game that tracks accounts, the API adds the id to the account's list after the handler has returned, and so after its draw. If that list is out of reach, the task is still bound. The odds hold, but its player waits.
The cell cannot tell that list from an object that the draw has chosen. A cure would have the API ask for it before the handler runs, which was not tried.

`known_bug_a_task_with_an_id_that_needs_nothing_after_its_draw_is_not_bound_where_accounts_are_tracked` shows it.
