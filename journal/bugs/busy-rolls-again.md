# `busy-rolls-again`: under overload, a chance of 10% was 8%

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

On three overloaded nodes, one task in ten was to write 30 objects. All 24,000 committed, but only 7.8 to 8.1% had won.

## Cause

Only winners had to wait for objects, so only they were told `busy`. A job kept its seed in the leader's memory, and the task drew another when it was sent again.

## Fix

A seed is derived from which task it is: see [`batch-rolls-again`](batch-rolls-again.md). A secret of the leader's would not have done, since the next try may run in another cell.

## What it cost

Nothing more than that fix.

## Tests

`a_task_has_the_same_dice_under_any_leader_alone_or_in_a_batch`, in `crates/cell/src/leader/tasks/scenes/dice.rs`, failed before the fix. It sends one task to leaders that have never seen it, as after `busy`.

The case that showed it now has 2,345 wins in 24,000, after 9,294 refusals. That is within chance. In that run, on a busy machine, 21 tasks did not commit.

## Attempts to break it

An AI model that had not written the fix logged every attempt's roll for 17,679 tasks on three overloaded nodes, through 208 answers of `busy` and three kills. 714 tasks ran on several nodes, and none drew two different numbers. But it got the same bias another way, with no fault: only winners were rejected as `unavailable`, and the next try is a new task, so 7.3 and 7.8% of about 22,000 commits had won. With ten players, or with default placement and no added latency, it was 9.8 and 9.9%. That was reported as `unavailable-rolls-again`.
