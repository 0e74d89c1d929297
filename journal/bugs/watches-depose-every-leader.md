# `watches-depose-every-leader`: thousands of slow views caused elections without end

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

There were 4,000 watches whose view took a millisecond. After one node's restart there were 33 to 48 new leaders in 20 s.

## Cause

A pass of views ended at 4,096 updates or 1 MiB, and never by time. After an election all watches are asked for at once, so each new leader's first passes outlasted the election timeout.

## Fix

Each half of a pass ends after 10 ms, and is followed by a pause as long as the pass, so tasks get half of the thread. The same 10 ms now bound the other loops whose length players decide: refusing stale requests, sweeping overdue jobs, and tending wanted objects.

One slow view is excused to the followers: see [`slow-handler-deposes-every-leader`](slow-handler-deposes-every-leader.md).

## What it cost

Views can use only half of a leader's thread, so 4,000 of a millisecond take 8 s to show.

## Tests

`slow_views_are_spread_over_short_passes_which_leave_tasks_half_of_the_time`, in `crates/cell/src/leader/watch/mod.rs`, failed before the fix.

The case that showed it now has no new leader from 10 to 30 s after the restart, and 39 of 39 other players are served.

## Attempts to break it

An AI model that had not written the fix tried. It tried 1,200 views of 5 ms with a clean stop of the busiest node, and 120 views of 30 ms with a kill. From 10 to 30 s after the restart the first had one new leader and the second none, and all 79 other players were served.
