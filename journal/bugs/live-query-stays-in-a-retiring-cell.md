# live-query-stays-in-a-retiring-cell: watchers could be frozen during a drain

**Fixed.** Never released. It cost time, and no answer was wrong.

## How it showed

It was found by reading. A drain of real nodes did not show it: the longest gap there was 0.3 s.

## Cause

A cell that has given away its last slot refuses every job as `busy`. A query took that for a sign of life, and stayed. So did a watcher whose permit that cell had turned down. Both would wait until the cell was gone.

## Fix

A query runs only in a cell that is open, and a watcher of one waits for no other's rules.

## Test

`a_query_leaves_a_cell_that_is_being_retired`, in `crates/gateway/src/tests/live.rs`. It was written with the fix, and has not been run without it.
