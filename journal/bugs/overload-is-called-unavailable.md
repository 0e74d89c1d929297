# `overload-is-called-unavailable`: tasks were rejected as out of reach, though every cell answered

**Fixed.** A model that had not written the code saw it in [the run on 150 servers](../690-the-main-job-at-full-size.md). No answer was wrong.

## How it showed

With 1.5 million tasks a second offered and no node down, 147,000 were `unavailable`. Most came in two bursts, [which have their own cure](../720-a-cell-that-is-alive-is-waited-for.md). With that, [3,000 to 7,000 remained](../701-full-size-again.md#each-change-on-these-servers) in 15 s.

## Cause

A task that got no further for five seconds was rejected, unless some cell had lately said that it could not read its mail. In this overload threads had room, and the queues were for single objects. A task that found no place among the stalled ones was rejected too, however young.

## Fix

A late task is told `busy` if each of its objects is with a cell that answers, no cell is silent, and another stalled task here has got its loan within the last second. One that finds no place is always told `busy`.

We did not leave out the last condition. A task that is blocked for another reason would then hold up its player for ever. With it, that lasts only as long as the overload.

## What it cost

In an overload, a blocked task is sent again and again, where it was rejected after five seconds.

## Test

`a_late_task_is_told_busy_if_it_waits_in_a_queue_that_moves_and_is_otherwise_rejected`. At full size, no task of 90 million was then `unavailable`.
