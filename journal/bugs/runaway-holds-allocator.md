# `runaway-holds-allocator`: one looping handler hung its node

## How it showed

A handler looped, and allocated as it went. It was rejected as a runaway, and then the node served nobody, while `/readyz` said that it was ready. A recursion that
allocates did the same. A review of fc20509 saw it after a quarter of such calls, or more.

## Cause

A runaway's thread is parked for good, wherever the signal finds it. That was often inside jemalloc, with the lock of an arena that other threads share. A stack is
likeliest to run out there too, because those frames are the deepest.

## Fix

`Allocator` wraps jemalloc (`runaway/allocator.rs`). A signal to stop that arrives inside it takes effect as the call returns. A handler with less than 256 KiB of stack
left is parked before it goes in. A crash inside the allocator, which now means a damaged heap, ends the process and does not park the thread.

## What it cost

Two reads and two writes of a thread-local for each allocation, which was not measured. A handler that calls C's `malloc` is not covered.

## Tests

In `crates/node/tests/process/runaways.rs`. Each stops six runaways, and after each allocates in every arena. Both hung before the fix.

- `a_handler_that_loops_and_allocates_leaves_the_allocator_working`
- `a_handler_that_recurses_and_allocates_leaves_the_allocator_working`

The first cases were run again: 40 worlds with four cells and a loop, 40 with a loop on one node or three, and 20 with a recursion. None hung.

## Attempts to break it

Its two tests were run again on a crowded machine, and passed. Reading found no way to be parked between the two flags. Other locks that a parked handler holds, such as that of `println!`, stay held, as the documents say.

**A game with an allocator of its own was not covered.** With plain jemalloc, that is just the case in which the two tests had hung. Any allocator can now be wrapped in `unzoned::Stoppable`, and `node` and `dev` refuse to start
with one that is not, and say what to write. `an_allocator_that_is_not_wrapped_is_refused` and `a_thread_is_known_to_be_inside_any_allocator_that_is_wrapped` test the two parts.
`a_game_whose_own_allocator_is_not_wrapped_starts_no_node` runs both commands with the system's allocator, and fails without the check. Nothing in this repository turns the `allocator` feature off, so no game, example or benchmark is refused.
A small copy of the check also recognised a wrapped allocator when optimised, with and without LTO. No whole game with an allocator of its own was built and run.
