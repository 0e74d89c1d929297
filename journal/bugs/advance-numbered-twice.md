# advance-numbered-twice: with advances, a resumed leader can stop another cell's leader

**Open.** It needs `--advances true`, which is not the default, and a machine that is [resumed from a snapshot](memory-goes-back.md#advances) with its process.

## How it showed

Seed 790745199088, at 3123fd4: "a leader in office got mail that its books cannot explain: cell 0 sent Loan". The first guess was the newest change, to checkpoints, and that was wrong.

## Cause

An advance carries the number that its letter will have. A leader logs a loan of `x` as letter 19, and its followers get that entry. Before any mail has left, the machine goes back. Until it is refuted, it advances `y` as number 19.
Its successor then sends the true letter 19, which is for `x`. The borrower has one number for two objects, and its leader panics. By reading, each next leader of that cell does too, since it has the same books and gets the same letter.

## Why it stays

The borrower cannot refuse the advance: it has seen nothing of letter 19, as [the argument there](memory-goes-back.md#advances) shows.

It could give `y` back when the letter comes, and go on. That was thought through, and not built. The letter proves that the lender has forgotten commits, and one of those may have written `y`. The borrower's changes to the old
value would then be applied to the new one, in silence. And if one of them has lent `y`, it is the lender that stops. We chose the stop.

Leave advances off on machines that may be resumed from snapshots.

## Tests

`a_leader_that_has_gone_back_gives_no_advance_the_number_of_a_loan_that_it_has_forgotten`, in the simulator, is expected to fail. Sweeps of seeds from 790,125,000,000 meet it now and then.
