# recalls-for-watchers-swamp-a-borrower: an overloaded cell never recovered while its loans were watched

**Fixed.** No answer was wrong. The simulator found it, in `overloads+moves+talk+watchers+packed/90221613`, as soon as [the crowd was let watch](../287-the-eased-modes.md).

## How it showed

After four seconds of overload the players stopped. In a hundred seconds the world committed 156 tasks, and one cell stayed about five seconds behind with its mail.

## Cause

An owner recalls a watched object that stays lent, and did so again every 30 ms. Other recalls are sent more seldom to [a cell that is behind](../../docs/concepts/overload.md#a-cell-that-others-need), but these were not.
The borrower got a thousand a second. Reading them left it no time to finish its tasks and return the loans. The run had 95,786 such recalls.

## Fix

The next recall also waits for twice the lag of the two cells' mail, up to 4 s (`cell/src/leader/watch/mod.rs`). The seed now ends after 25 s, with 1,555 recalls.

## What it cost

If a recall to a cell that is behind is lost, watchers wait up to 4 s longer for that object.

## Tests

`a_watched_object_is_not_recalled_again_before_its_borrower_can_have_read_the_last_recall` failed without the fix. The seed is kept.

## Attempts to break it

An AI model that had not written the fix read the change, and watched 12 contended objects on five nodes through 10 kills and stops, with at least 167 recalls for watchers. Every watch ended on the last state. It did not overload a borrower.
