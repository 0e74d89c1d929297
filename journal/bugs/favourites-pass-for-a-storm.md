# `favourites-pass-for-a-storm`: a full cell with Zipf traffic sorted it as a storm

**Fixed.** No answer was wrong.

## How it showed

The bank's `zipf` with 6,144 clients had a p99 of 123 to 148 ms, where 92b0118b had 37 to 40. Its median had fallen from 25 to 17 ms, so some tasks were waiting for others.
In `cells --waits --counted --packed --bank zipf`, overloaded, crowds took turns, and had 9 requests refused for each 100 commits. With the fix there are no crowds.

## Cause

A cell that is 20 ms behind sorts requests into crowds if its hot objects take a third of its time. An object stays hot down to an eightieth of the thread, and the first few accounts of a Zipf distribution add up to over a third.
Their tasks then waited in queues of their own. 92b0118b has the same rule. We did not find why it stayed clear of it.

## Fix

An object whose tasks are quick counts towards that third only if it has a tenth of the time by itself.

## Test

`the_favourites_of_uneven_traffic_are_no_storm_though_together_they_take_much_time`, in `crates/cell/src/leader/gate/crowds/hot_spots.rs`.
