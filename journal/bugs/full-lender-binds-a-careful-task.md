# `full-lender-binds-a-careful-task`: a task that drew hung on another cell's full disk

A model that had not written the code suspected it, in an attack on [binding](../740-a-draw-binds-its-task.md). It was reproduced with two cells in one process, and not on real nodes. No release had binding.

## How it showed

A task asked for an object that a full cell had lent, drew, and made the object larger. It was bound, and its session hung until that cell had room. With no draw it would have got `busy`.

## Cause

A full cell refuses every task that draws, so as to bind none. That rule looked only at the cell that runs the task, but the check for room looks at lenders too.

## Fix

A task that draws also gets `busy` if a full cell has lent its new id, or an object that it asked to write *before* its first draw. That part of an attempt is the same for every outcome, so the odds hold.

A task that asks only after its draw is still bound, and waits for room as it would for a dead cell. To refuse it would let a player give up just those outcomes. To refuse every draw while any cell is full would let one disk stop them in the whole world.

## What it costs

Such a task is refused even if it would not have made the object larger.

## Test

`a_task_that_asks_for_a_full_cells_object_before_it_draws_is_refused_and_one_that_asks_later_waits`, in `cell/src/leader/scenes/bindings.rs`. It fails without the fix.
