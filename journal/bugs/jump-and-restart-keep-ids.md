# `jump-and-restart-keep-ids`: a clock that had been ahead, and a restart, stopped an account's ids from expiring

Found by an AI model that tested the system and had not written it. The fix of [clones-forget-ids](clones-forget-ids.md) had caused it.

## How it showed

A clock was a day ahead for 1 s and was put right, and the node restarted. Ids of 4 s that were used after that were still there 25 s later.

## Cause

A task with an id replaced a timer that was too far off only in the process that had set it.

## Fix

Any other process replaces it too, if the tick began over a tick ahead of its own wall clock (`accounts/id_clock.rs`). An account heals when it next uses an id.

## What it cost

One more timer when an account moves to a node whose clock is that far behind.

## Tests

`a_new_id_goes_on_time_after_a_clock_was_far_ahead_and_its_node_has_restarted` failed without the fix.

## Attempts to break it

An AI model that had not written the fix ran the first case again: the id of 4 s went after 4.5 s. It then set the clocks of three nodes 32 times, up to a day ahead, and 4 times put one right and killed its node. 252 ids of 16 s expired, after 17.5 to 24.3 s, and at the end none of the 12 accounts had one older than about 18 s.
