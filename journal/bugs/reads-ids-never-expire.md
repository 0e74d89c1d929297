# `reads-ids-never-expire`: the ids of reads were kept for good

Found by an AI model that tested the system and had not written it.

## How it showed

With `expire_ids_after` at 3 s, all 16 ids of an operator's `$read_events` were still stored after 20 s, with their batches.

## Cause

Only a game's own tasks listed their ids. So `$cancel`, `$mend` and `$track_ids` had the same fault.

## Fix

Each of the runtime's tasks that an operator can send lists its id. Alone, that would have opened [erasure-forgets-anothers-id](erasure-forgets-anothers-id.md) in plain use, so that was fixed first.

Earlier ids are on no list, and no task can search the world. `export --kind '$operator_id' | track-ids` starts their periods.

## What it cost

Such a task with an id also writes its operator's list. Sent again after its period, it runs again, like any other.

## Test

`the_id_of_one_of_the_runtimes_own_tasks_holds_for_its_period_and_then_leaves_no_trace` failed before the fix.

## Attempts to break it

An AI model that had not written the fix reran the first case, and none of the 16 ids was left. After 45 s of reads, grants and erasures on three nodes, with a kill, none of the runtime's objects named an expired id or an erased player. No repeat of a grant within its period got another answer. It did not send `$cancel` with an id.
