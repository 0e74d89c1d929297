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
