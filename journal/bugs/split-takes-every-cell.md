# split-takes-every-cell: a load that needs three cells is spread over all six

**Fixed.** It cost efficiency, and no answer was wrong. An AI model that had not written the runtime found it, while it [checked a loosened test](../280-replaced-tests-checked.md).

## How it showed

In the simulator a load jumps from 100 to 800 tasks a second, of 2 ms each. [The manual](../../docs/concepts/placement.md#working-and-resting-cells) spreads it over as many cells as bring their threads down to 60%, which is three.
Seven seconds later all six cells ran it, with 76 to 179 tasks a second each.

## Cause

A saturated thread hides how much is wanted of it, so `Judge::review` in `crates/cell/src/leader/placement/packing.rs` took its load for four times as much.
It measured 1.39 threads' worth, and went from one cell to six. The guess was not put right afterwards, since a load is gathered only if it fits in one cell or in a third of them.

One cure was tried first, in three lines: for 30 s after a spread by that guess, a load was gathered if it fitted in half of the cells. It went from six cells to three after 2.4 s, and the test below passed.
But `a_growing_load_is_split_between_rooms_and_gathers_again_when_it_shrinks` then failed, since seconds after that second move tasks still waited for objects in other cells. That costs players more than the idle cells do, so it was taken out.

## Fix

The guess is gone. Cells that are still full after a spread are spread again, 0.8 s later. On eight nodes or more, cheap tasks take every cell [on purpose](../411-spreading-in-time.md).

## Test

`a_load_that_needs_three_cells_is_not_spread_over_all_six`, in `testing/sim/tests/scenarios/packing.rs`. It counts the cells that work. It once counted those with any load, but a cell now stops shedding when it has room, so some of the six may get none.
