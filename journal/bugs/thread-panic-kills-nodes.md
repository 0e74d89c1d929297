# thread-panic-kills-nodes: a panic on a thread that a handler has started ends the node

**Open.** It was found by an AI model that tested the system and had not written it.

## How it showed

A handler added two arguments on a scoped thread, as a parallel iterator would. One call whose sum overflowed ended two nodes of three. Without the thread, the task was rejected as `panicked`.

## Cause

Only the handler's own thread is marked as running the game's code (`IN_GAME`, in `api/src/panics.rs`). A panic on any other is taken for the runtime's, and ends the process.

## The cure to try

End the process only for a panic on one of the runtime's own threads. None of this has been built.

## Test

[Its case](../../testing/open-bugs/cases/thread-panic-kills-nodes.py) is expected to show it, in `make test`.
