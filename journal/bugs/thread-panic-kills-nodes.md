# thread-panic-kills-nodes: a panic on a thread that a handler has started ended the node

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

A handler added two arguments on a scoped thread, as a parallel iterator would. One call whose sum overflowed ended two nodes of three. Without the thread, the task was rejected as `panicked`.

## Cause

Only the handler's own thread is marked as running the game's code (`IN_GAME`, in `api/src/panics.rs`). A panic on any other was taken for the runtime's, and ended the process.

## Fix

The node marks its own threads as it starts them (`node/src/threads.rs`), and only a panic on one of those ends it. Any other is logged, once a second at most, and goes to whoever joins the thread.
A thread's name would not have done, since a game may choose any. The store's threads turn their panics into faults, as before.

## What it cost

A panic on a background thread of the game's no longer ends the node either.

## Tests

`a_panic_on_a_thread_that_a_handler_has_started_costs_only_that_task`, in `crates/node/tests/process/runaways.rs`, failed before the fix. The case that first showed it no longer does.

## Attempts to break it

An AI model that had not written the fix tried. It sent 360 tasks whose threads panicked: eight scoped ones at once, loose ones named like the node's own, and ones whose panic was thrown again or swallowed. Six timers did likewise, three of them ten times a second. No node ended, the 120 tasks that met the panic were rejected without effect, and the other 240 committed once.
