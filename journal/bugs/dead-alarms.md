# dead-alarms: cancelled timers filled the disk, beyond any quota

## How it showed

One account with a quota of 1,000 timers set one for next year and cancelled it, 300,000 times. Nothing was refused, and the world grew by 10 MB, for a year.

## Cause

A cancel deleted the timer and gave the quota back, but left the alarm. That went onto a sheet, and stayed until it was due.

## Fix

A cancel clears the alarm if it is in the books of the cell that runs the task. That covers a timer that is renewed often.

Otherwise the alarm is on a sheet or in another cell, and nothing says which. It then counts against a quota for each day, as ids do: 100,000 for an account, which
is 3.4 MB. Over that, the account can cancel timers but not set them, until midnight UTC. An alarm that is due within ten minutes is not counted.

## What it cost

- Dead alarms are bounded, and not gone. An account can add its quota each day. Hooks and operators are not held to it.
- A task that leaves one needs its account's count, which is one more object. It may be refused though it cancels as much as it schedules.
- The count has one more field, after the others. One of format 5 is still read.

## Tests

`a_timer_that_is_renewed_again_and_again_leaves_no_alarms_behind` (54 sheets without the fix) and `an_account_that_has_left_too_many_alarms_on_disk_may_cancel_timers_but_set_none`. Both failed without it.

The review's test of 100,000 renewals now fills no sheet. Its script was run with 100,000 pairs, and left a world of 675 bytes.

## Attempts to break it

The review's test was run again, and passes. From reading: an honest account meets the quota only if it cancels more than one distant timer a second, all day.
That can happen if the world's own work is scheduled in a player's name. The quota is in `docs/game/handlers.md`, with that advice. No flag changes it.
