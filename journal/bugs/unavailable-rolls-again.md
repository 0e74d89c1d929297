# unavailable-rolls-again: under overload, a chance of 10% was still 7.5%

**Open,** but for the spelling of arguments. Found by an AI model that tested the system and had not written it, in the fix of [busy-rolls-again](busy-rolls-again.md).

## How it showed

On three overloaded nodes, one task in ten was to write 30 objects. Of about 22,000 commits, 7.3 to 7.8% had won. Every task that was rejected as `unavailable` had rolled a win.

## Cause

Only winners had to wait, so only they were given up. A rejection uses up the `seq`, so the task that was sent again had other dice.

Dice also hashed the arguments' bytes. A client that encoded a task afresh after `busy`, with its keys in another order, rolled afresh too.

## Fix

The arguments are hashed in one spelling (`cell/src/leader/tasks/spelling.rs`).

## What was tried for the rest

A process notes each task name that has needed an object after drawing a number. To set or cancel a timer counts, since that needs the account's quota. A task of such a name is told `busy` where it was `unavailable`, so it keeps its `seq`.
It goes by the name, and not by the attempt, since a winner that was told `busy` may stop short of its roll the next time, or be given up in a cell that has never run it.

With that, the case had 193 wins in 1,952 commits, and with kills 255 in 2,453, on an unoptimized build. **It is not merged,** and is kept as [a patch](unavailable-rolls-again.patch).
It broke two promises for every such task: that it is rejected when it gets no further, and that a dead cell does not hold up its session's other tasks. A game with dice would in time have had all its players waiting for one dead cell.
It also went by what each process happened to have seen, and players could still choose their rolls. The old bug is the milder: each task has fair dice, and the manual has always called a repeat after a rejection a new task.

To let `unavailable` leave a session's count of rolls alone fails if other tasks are in flight: the next takes the number. To save the dice in the session until the same task comes again
hands a player who has seen the rejection a known win, to use whenever the stakes are highest. Neither was built.

## What it cost

Each attempt copies its arguments. A task that is sent again across the upgrade may roll afresh.

## What is left

**A player can tell that a task waits, and give it up.** No cure exists while a roll decides which objects are needed. The runtime must roll to learn what to fetch, and then an outcome whose objects are away differs
from one that commits at once: by a rejection, by `busy`, or by silence. If the player can withdraw the task, it has chosen among rolls. If it cannot, it knows a roll before that commits, and can
change what the task will read from another session. To make all outcomes wait alike takes the objects of all, which only the handler knows. So the manual says to ask for those first.

## Tests

In `crates/cell/src/leader/tasks/scenes/dice.rs`, `a_task_that_is_encoded_afresh_keeps_its_dice` fails without the fix.
`known_bug_the_same_players_win_though_the_prize_is_out_of_reach_for_a_while` and `known_bug_players_cannot_choose_their_rolls_by_giving_up_those_that_wait` are expected to fail.

## Attempts to break it

An AI model that had not written the fix only read the change to the spelling of arguments, and saw no fault.
