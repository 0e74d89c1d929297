# recover-keeps-another-outcome: after `recover` from a minority, a task remains with another outcome

**Open.**

## How it shows

A leader logs a task just as it is cut off. The other two nodes run that task again behind another, answer it, and lose their disks. `recover` goes on from the old leader's log, which has the first run. [An independent check](../167-runs-of-the-independent-check.md) met this on real processes.

## Why it stays

The survivor has the same bytes as one whose last entry did commit and was answered. Only the lost disks knew which it is. To drop the entry would lose an acknowledged task in that commoner case. [Journal 290](../290-what-cannot-be-fixed.md) has a check of this argument.

## Its test

`known_bug_a_task_that_remains_after_recover_has_the_outcome_that_its_player_was_told`, in the simulator's `out_of_reach.rs`. If the survivor catches up first, the outcome is the one that was told.
