# unread-log: a log that nobody read stopped its node

Fixed.

## How it showed

One node of three had a full pipe for its standard error, as when a container runtime hangs. Another node was restarted. In 4 of 9 runs only 4 to 7 of 12 players then got a task through in 20 s. `/healthz` said 200 throughout.

## Cause

Each thread wrote its own lines, and so waited at its next one. So did the panic hook, and `main` with its last error, so the process could not even end.

## Fix

One thread writes the log (`node/src/logging.rs`). The others put their lines in a queue of 1 MiB, or drop and count them.

| queue | verdict |
|---|---|
| `tracing-appender`, or any channel or lock | A runaway handler is stopped by a signal, wherever it is. One that logs in a loop would keep the lock, or a place in the channel, and the log would end for good |
| making standard error itself non-blocking | It is shared with the parent, and does nothing for a file on a disk that hangs |
| putting a pipe in the place of standard error | It would cover `println!` too, but the last words of an abort would die with the process |
| a non-blocking pipe of our own | **Chosen.** One system call for a line, as before, and no lock |

A process that is ending waits 2 s for its last lines. If it must then write to standard error itself, a thread ends it 4 s later regardless.

Metrics already waited for nobody: threads post to a board, and the admin port copies from it under one lock at a time.

## Limits

Lines that are still in the queue at a `kill -9` are lost. A handler's `println!` still waits, and is then stopped as a runaway.

## Tests

The first two in `node/tests/process/logging.rs` failed before: the node never became ready.

## Attempts to break it

A model that wrote none of the cure made these, with [the independent check](../170-the-check-after-the-cures.md).
`unread_logs` gave all three nodes a full pipe from their start, at the level `debug`. The world went on through kills, a split, an emptied disk and etcd's absence.
