# books-outlast-the-log: the log was not kept for a replica while it pulled large books

## How it showed

In an attempt to break the fix of `books-too-large`, in the simulator, with a slow rate for snapshots and a short log. A replica of a busy cell with large books
pulled its snapshot three times before it could follow the log. No answer was wrong. With the default limits, a cell would have to log 640 MiB during one pull.

## Cause

A leader keeps more log for a replica the more of a snapshot it has sent, and after a vain one it adds twice what it fell short of. That count began with the first objects.
Since the books have been pulled ahead of those, neither their bytes nor the log that was dropped meanwhile counted.

## Fix

The count begins with the first piece of the books, and includes them (`cell/src/replication/mod.rs`).

## What it cost

A leader may keep as many more bytes of log as the books have. No encoding changed.

## Tests

`the_log_is_kept_for_a_replica_while_it_pulls_large_books`, in `sim/tests/scenarios/slots.rs`, is the case that first showed it. Before the fix it failed, with two vain snapshots.

## Attempts to break it

It was read, and its test was run. No new case was staged, and nothing was found. A pull that starts again before its end does not double the allowance. A piece that is asked for twice counts twice, which only keeps more log.
