# hail-comes-late: tasks were rejected for a second after a split had healed

## How it showed

Seed 334721556298, at 12a77ae, with advances. A task was `unavailable` 0.63 s after the last fault had ended, though every cell had a leader. Nothing was lost.
The first guess was an old report that a cell had no leader, and that was wrong.

## Cause

A new leader [hails](../101-advances.md) the cells that may hold its advances, and is frozen until they answer. Meanwhile it says that it is stuck, so other cells reject the tasks that need it.
Its hail was lost in the split, and was sent again ever more rarely, as any letter is: at last every 1.2 s. So it stayed frozen for up to that long after the split.

## Fix

A frozen leader sends its last letter again every 150 ms (`Peers::resend_from`). So does a cell whose answer to a hail has not been acknowledged.

## What it cost

Up to seven letters a second to each cell that does not answer, while a leader is frozen or an answer is owed. That happens only with `--advances true`. It is the last letter that is sent again,
so by reading it may be a loan with an object of up to 1 MiB.

## Tests

`a_leader_whose_hails_were_lost_for_seconds_goes_on_as_soon_as_one_could_get_through`, in the simulator, failed first. Its first form passed without the fix: the other cell had sent the frozen one nothing, so it did not doubt it, and the task waited.
The seed passes, and is kept. `so_does_one_whose_hails_were_taken_and_whose_answers_were_lost` is the second case.
Since advances were [removed](advance-of-an-old-value.md), `a_leader_that_inherits_a_line_waits_for_its_borrower_and_goes_on_as_soon_as_it_can` has both in their place.

## Attempts to break it

**A second AI model broke it.** If the hail gets through and its answer is lost, the frozen leader has its receipt and sends nothing more. The answer came again only every 1.2 s, and a task was `unavailable`
half a second after the split, in four of six timings. That is the second sentence of the fix.

Losing the hail, both letters, or all mail, for 3 to 7 s, did not break it.

A third AI model read that second part, and did not break it. It changes only when a letter is sent again. The answer is in the books, so a successor hurries too, and an acknowledgement ends the hurry.
If later letters follow the answer, it is the last that is sent, and the gap that this shows fetches the answer a round trip later. Each resend also looks through the unacknowledged letters to that cell, even without advances.
