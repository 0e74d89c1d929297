# advance-numbered-twice: with advances, a resumed leader could stop another cell's leader

It needed `--advances true`, which was not the default, and a machine that was [resumed from a snapshot](memory-goes-back.md) with its process.

## How it showed

Seed 790745199088, at 3123fd4: "a leader in office got mail that its books cannot explain: cell 0 sent Loan". The first guess was the newest change, to checkpoints, and that was wrong.

## Cause

An advance carries the number that its letter will have. A leader logs a loan of `x` as letter 19, and its followers get that entry. Before any mail has left, the machine goes back. Until it is refuted, it advances `y` as number 19.
Its successor then sends the true letter 19, which is for `x`. The borrower has one number for two objects, and its leader panics. By reading, each next leader of that cell does too, since it has the same books and gets the same letter.

## Fix

Advances are no longer sent or taken, so a number reaches a borrower only in a committed letter. [advance-of-an-old-value](advance-of-an-old-value.md) has the details and the cost.

The borrower could have given `y` back when the letter came, and gone on. But the letter proves that the lender has forgotten commits, and one of those may have written `y`. The borrower's changes to the old
value would then be applied to the new one, in silence. For the same reason, a cell whose log an earlier build has already left with such an advance still stops.

## Tests

`a_leader_that_has_gone_back_gives_no_advance_the_number_of_a_loan_that_it_has_forgotten`, in the simulator, failed at 9a756a12 with advances on.
