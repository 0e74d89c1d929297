# id-skips-checks: with an `id`, arguments were decoded and fetched before any check

## How it showed

A player sent a task that only timers may start, with an id and with arguments that are slow to decode. Three such frames had the task barred for everybody.
And a task whose handler refuses over eight targets at once had a thousand objects borrowed and pinned for it first.

## Cause

A new id's object is always missing at first. The cell then did not run the handler, but asked the game for the references in the arguments, and fetched them all.
That call knows nothing of who sent the task.

## Fix

The handler runs even while the id is missing, and its result is thrown away. So permission is checked before anything is decoded, as without an id. References and
the task's usual objects are fetched only if the handler itself missed an object.

What the handler touches in that run is only a guess. The id may have committed, and its first reply must not wait for a cell that is lost.

## What it cost

A task with an id runs its handler once more. A repeat whose id is not at hand runs it too. That changes no object, but a handler that loops then is convicted as usual.

## Tests

`an_id_does_not_have_the_arguments_of_a_forbidden_task_decoded` (`runaway` without the fix) and `an_id_does_not_make_a_cell_fetch_what_the_handler_refuses_to_touch` (1,004 objects without it).

The review's two tests were run again, and pass. So was its script against Tidefall, on three nodes of a debug build. In ten seconds, 4,981 such tasks with ids came with 5,197 loans, where 1,250 had caused 417,415.
Honest players got no `busy`, and a median of 14 ms. Without ids it was 1,402 loans and 12 ms.

## Attempts to break it

Four ids committed on three real nodes, which were then restarted one by one. The handler now panicked, never settled, looped or aborted, and each id was repeated.
All four got their first reply. The last two cost a change of leader each, as the same call would have without an id.

An AI model that had written none of the fixes ran the review's scripts again on 06d371e, in debug builds on a crowded machine. With ids, 8,981 tasks came with 7,068 loans, and without, 11,821 with 396. In both, honest players had 1,960 of 2,000 tasks answered, with no `busy` and a median of 4 ms.
Then 39,700 rejected tasks, each with a new id and a made-up name, left the honest median at 4 ms.
