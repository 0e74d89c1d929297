# starved-leader-is-excused: a slow leader makes other cells' tasks unavailable

A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

On five nodes, one leader's thread got no processor for 2.5 s. In 4 rounds of 12 it kept its lead, and about 100 tasks of other cells were `unavailable`, with every node up. A handler that blocks for 2.5 s, which is allowed, did the same. If the whole process was paused for as long, the cell had a new leader, and no task was rejected.

## The cause

Two limits disagree. A node excuses its leader to the followers for as long as it is in a handler, and for 3 s of other computing (`crates/node/src/replicas/excuses.rs`). Other cells get no excuse. They call the cell silent after 1.5 s, and then reject all that needs it.

## Fix

Followers tell other cells that a majority is alive, and those then wait for up to five seconds. A thread that could run and gets no processor is no longer excused, even in a handler, so it is replaced like a dead one.
The watchdog had the same mistake: after 3 s it would have called that handler blocked. [720](../720-a-cell-that-is-alive-is-waited-for.md) has the design.

## What it cost

A task that needs such a cell holds up its session for up to five seconds, where it was rejected after 1.5.

## Tests

`tasks_wait_for_a_leader_that_is_excused`, in the simulator's `sick_leaders.rs`, fails without the fix. `a_thread_that_gets_no_core_is_not_blocked` and `a_thread_wants_a_core_until_it_blocks` cover the node's part.
