# A call that had failed was stored for good

Found by an AI model that tested the system and had not written it, by reading. The fix's author reproduced it.

## How it showed

In the test kit, a tracked player's task touched 1,018 objects, caught `too_large` from `tx.call`, and committed. The request was stored, with no timer, where no erasure would find it.

## Cause

`tx.call` made sure of room for the call and its timer, but not for the account's list of timers.

## Fix

If the timer cannot be set, the call is deleted again. That replaces the counting. `mend` deletes those that are left from before.

## What it cost

Nothing.

## Tests

`a_call_that_fails_for_lack_of_room_leaves_nothing_though_its_task_commits` failed before the fix.

## Attempts to break it

An AI model that had not written the fix ran 119 tasks on three nodes that touched 1,008 to 1,024 objects, and then caught any error from `call`, `schedule_after`, `emit`, `join`, `send`, `send_to` or `erase_account`. Each call, timer and event took effect if and only if its method had succeeded, and a backup had no stored call. After the accounts were erased, another had none of their names.
