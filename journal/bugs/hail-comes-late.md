# hail-comes-late: tasks were rejected for a second after a split had healed

## How it showed

Seed 334721556298, at 12a77ae, with advances. A task was `unavailable` 0.63 s after the last fault had ended, though every cell had a leader. Nothing was lost.
The first guess was an old report that a cell had no leader, and that was wrong.

## Cause

A new leader [hails](../../docs/architecture.md#advances) the cells that may hold its advances, and is frozen until they answer. Meanwhile it says that it is stuck, so other cells reject the tasks that need it.
Its hail was lost in the split, and was sent again ever more rarely, as any letter is: at last every 1.2 s. So it stayed frozen for up to that long after the split.

## Fix

A frozen leader sends its last letter again every 150 ms (`Peers::resend_from`).

## What it cost

Up to seven letters a second to each cell that does not answer, while a leader is frozen. That happens only with `--advances true`.

## Tests

`a_leader_whose_hails_were_lost_for_seconds_goes_on_as_soon_as_one_could_get_through`, in the simulator, failed first. Its first form passed without the fix: the other cell had sent the frozen one nothing, so it did not doubt it, and the task waited.
The seed passes, and is kept.

## Attempts to break it

None yet.
