# `waits-hide-an-overload`: when all cells were full, the median task waited for seconds

**Fixed.** It came with credits, and was in no release. No answer was wrong.

## How it showed

Twelve servers were offered 240,000 tasks a second, and committed about 200,000. The median grew to between 1 and 6 s. Tasks spent 1 ms in the cells' own queues, and the gateways' limit refused hardly any.

## Cause

The limit left out waits for other cells, and the time behind a player's own earlier tasks. With credits, that is just where a backlog stands. Cells refused a task for its age only from three seconds on.

## Fix

A gateway also takes it for overload if nine tasks in ten have taken 200 ms from their arrival, whatever for. Bystanders of a storm are prompt, so a storm does not count unless it is nine tenths of all tasks. Even then, prompt players are let in.
[What else was tried](../420-a-slow-cell-drowns-in-repeats.md#a-surge).

## Test

`a_queue_that_shows_only_as_waits_for_other_cells_is_kept_short_too`, in `crates/gateway/src/tests/overload.rs`. Without the fix its queue is 1.1 s long, which is all that the gateway can hold.
