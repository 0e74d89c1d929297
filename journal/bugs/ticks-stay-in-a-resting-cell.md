# ticks-stay-in-a-resting-cell: periodic timers stay apart from their objects, and fall behind

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

On three idle nodes, `on_new_world` made twelve zones that tick every 100 ms. Three or four of the timers stayed in a resting cell, while their zones went to the working one. They ran at 53% of their rate with round trips of 60 ms, and at 48% with syncs of 50 ms. `status` said that timers were late, and that grew without end.

It showed in 13 of 17 worlds at 60 ms, and in none of 14 with `--placement even`. With quick links the timers keep up, but still borrow their zones.

## The cause

Nothing brings the two together again. A zone does not stay with a borrower that rests. A resting cell hands a timer on only with an object that it owns (`crates/cell/src/leader/placement/moves.rs`). And the task does not travel, since the slow loans keep its zone from looking busy. How they are first parted was not traced.

## A cure to try

In `shed_recent`, have a cell that gives everything away send a task's timers to the working cell, whether or not it owns anything that the task used. That has not been built.

## Its test

[`ticks-stay-in-a-resting-cell.py`](../../testing/open-bugs/cases/ticks-stay-in-a-resting-cell.py) makes up to three worlds.
