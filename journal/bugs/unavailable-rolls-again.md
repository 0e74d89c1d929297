# unavailable-rolls-again: under overload, a chance of 10% was still 7.5%

**Fixed,** at the second attempt. Found by an AI model that tested the system and had not written it, in the fix of [busy-rolls-again](busy-rolls-again.md).

## How it showed

On three overloaded nodes, one task in ten was to write 30 objects. Of about 22,000 commits, 7.3 to 7.8% had won. Every task that was rejected as `unavailable` had rolled a win.

## Cause

Only winners had to wait, so only they were given up. A rejection uses up the `seq`, so the task that was sent again had other dice.

Dice also hashed the arguments' bytes. A client that encoded a task afresh after `busy`, with its keys in another order, rolled afresh too.

## Fix

The arguments are hashed in one spelling (`cell/src/leader/run/spelling.rs`).

A task that has drawn and cannot finish is *bound*: it is written into its session, and is then never refused or given up. If too many of one name are bound, the others are refused before they run.
[Page 740](../740-a-draw-binds-its-task.md) has the design, the other ways in which a draw was thrown away, and the figures.

## What was tried first

A process notes each task name that has needed an object after drawing a number. To set or cancel a timer counts, since that needs the account's quota. A task of such a name is told `busy` where it was `unavailable`, so it keeps its `seq`.
It goes by the name, and not by the attempt, since a winner that was told `busy` may stop short of its roll the next time, or be given up in a cell that has never run it.

With that, the case had 193 wins in 1,952 commits, and with kills 255 in 2,453, on an unoptimized build. **It is not merged,** and is kept as [a patch](unavailable-rolls-again.patch).
It broke two promises for every such task: that it is rejected when it gets no further, and that a dead cell does not hold up its session's other tasks. A game with dice would in time have had all its players waiting for one dead cell.
It also went by what each process happened to have seen, and players could still choose their rolls. The old bug is the milder: each task has fair dice, and the manual has always called a repeat after a rejection a new task.

To let `unavailable` leave a session's count of rolls alone fails if other tasks are in flight: the next takes the number. To save the dice in the session until the same task comes again
hands a player who has seen the rejection a known win, to use whenever the stakes are highest. Neither was built.

## What it cost

Each attempt that draws copies its arguments. A bound task costs one more write of its session. In an outage its player waits, and tasks of its name may be refused though they would not have needed the lost cell.
On a full disk every task that draws gets `busy`. [Page 740](../740-a-draw-binds-its-task.md#what-it-costs) has the rest, and [what a player can still do](../740-a-draw-binds-its-task.md#what-is-left).

## Tests

In `crates/cell/src/leader/scenes/dice.rs`, `a_task_that_is_encoded_afresh_keeps_its_dice` fails without the one spelling.
These fail if a draw is not noticed: `the_same_players_win_though_the_prize_is_out_of_reach_for_a_while` and `players_cannot_choose_their_rolls_by_giving_up_those_that_wait` there,
thirteen tests in `scenes/bindings.rs`, one in `batch/tests.rs`, and all four in the simulator's `tests/scenarios/gambling.rs`.

## Attempts to break it

An AI model that had not written the fix only read the change to the spelling of arguments, and saw no fault. Binding has had no such attack yet.
