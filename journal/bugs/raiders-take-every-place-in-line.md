# `raiders-take-every-place-in-line`: a large raid could have bystanders refused

**Fixed.** It came with credits, and was in no release. It was found by reading, against the promise that a storm has only its own players refused.

## Cause

Up to `--max-waiting` jobs may wait for one cell's credits. A hot object's line and the line of all other tasks shared those places. So with 4,096 raiders in one cell, whoever else needed the boss's cell was told `busy`.

## Fix

Hot objects, the runtime's own errands and all other tasks each have that many places. The last also get four credits in each turn, where they got one.

## Test

`raiders_who_have_taken_every_place_in_line_for_a_cell_have_nobody_else_refused_who_needs_it`, in `crates/cell/src/leader/gate/crowds/tests.rs`.
