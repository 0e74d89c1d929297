# namesakes: a zone passed for the own object of the player with its number

**Fixed.** Never released. It cost time, and no answer was wrong.

## How it showed

In spread `peak`, 36 to 46% of tasks waited for another cell on real nodes, where [the model](../355-anchors-and-thread-time.md) had shown 18.5%.

## Cause

An object counted as a player's own if it had that player's name. Tidefall numbers its accounts and its sectors, so `sector/17` was player 17's, and one such task made `sector` a kind that players own, for good. That did two things.

- A new object of such a kind is taken for a stranger's, and is not followed at once. So each player who changed sector stayed behind for about a dozen tasks.
- A household takes along its player's object of each such kind. So a sector, a vault or a lot went wherever its namesake went, and drew its other players after it.

The first rule came after the model's figure was taken, and no test held that figure. The model had the fault too: 32%.

## Fix

A kind is a belonging only if an eighth of the tasks that use it use their own player's. Other namesakes are shared objects like any other. See `placement/belongings.rs`.

## Test

`hardly_more_tasks_of_peak_wait_than_must`, in `bench/cells/tests/counted.rs`. It allows 15.5% on three cells. That load had 22.9%, and has 12.4%.
