# After their timer was cancelled, an account's ids never expired

Found by an AI model that tested the system and had not written it.

## How it showed

Ids expired after 4 s. An operator cancelled an account's `$expire_ids`. An id that was used afterwards was still there 12 s later.

## Cause

The account still held the timer's handle, so no other was set.

## Fix

[`cancel` refuses the timer](cancel-stops-events-for-good.md), and `mend` sets a new one where it has gone.

## What it cost

Nothing more.

## Tests

`neither_an_operator_nor_a_task_can_cancel_the_runtimes_own_work` failed before the fix. The script that first showed it insists that `cancel` succeeds, so it now stops there.
With that one line changed to insist on the refusal, it passes: no id is left.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester who had not written the fix reran the case that first showed it, once, on the merged programs: `cancel` was refused as `forbidden`, and the script stopped there, so what follows was not checked. There was no time to try a new way of breaking it.
