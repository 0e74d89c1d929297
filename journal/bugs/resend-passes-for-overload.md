# `resend-passes-for-overload`: in a large cluster players hardly moved

**Fixed.** No answer was wrong.

## How it showed

On forty rented servers at 400,000 tasks a second, only a third of tasks came in beside their cell, though [players were meant to move](../531-what-a-move-costs.md). For seconds on end at most four servers advised any move, while no cell refused anybody.
In another run there, 7 requests in 5.4 million tasks waited in a cell behind an earlier one. On twelve servers it is nearly one in a hundred.

## Cause

For a second after a cell's `busy`, a gateway advises no move, and sends no task before its player's last has been answered. But a cell also says `busy` to a copy of a request that a newer copy has replaced, and to an early task that has tired of waiting.
The player hears of neither. One slow cell among forty makes every gateway send something again every second, so all of them took the world for overloaded all the time.

## Fix

Only a `busy` that is passed on to a player stops moves. Forty servers then had 85% of tasks beside their cell, and [two of them drew too many players](../531-what-a-move-costs.md#on-forty-servers-moves-can-fill-one-of-them).

**Early tasks still stop at any `busy`.** We tried the same rule for them, and two scenarios failed. In `a_settled_world_of_400_cells_keeps_up_when_one_becomes_slow`, 15 tasks were refused and the p99 was 1.7 s, and in
`an_overloaded_world_gets_its_load_away_from_a_node_that_is_three_times_slower` one was `unavailable`. With only the replaced copies left out, the first still failed. We did not find why.

## Test

`a_copy_that_a_cell_drops_for_a_newer_one_keeps_nobody_from_moving`, in `crates/gateway/src/tests/moves.rs`.
