# backup-sees-only-newborns: a backup said that a running world had not begun

## How it showed

Seed 106315886988, in a sweep of new seeds at 517444c. While cells were being retired and born, a backup failed with "the world has not begun, so there is nothing to back up". Nothing was lost.

## Cause

Before a cut, a backup asks each cell that it has copied whether the world has begun. A cell that has been retired meanwhile gives no answer, and a newborn one says no until it has been given slots.
The backup allowed for getting no answer at all, but not for getting only a newborn's. That is from reading, and from the fix curing the seed.

## Fix

It draws that conclusion only if every cell has answered. Otherwise it tries again with a newer layout, as it already did when an answer was missing.

## What it cost

Nothing. Only runs that used to end in that error take another course.

## Tests

`a_world_is_taken_for_one_that_has_not_begun_only_if_every_cell_says_so` fails without the fix. So did the seed, which is in `failed-seeds.txt`, but it is another run since advances were [removed](advance-of-an-old-value.md).

## Attempts to break it

Another AI model read the fix, ran 100 neighbouring seeds, and found nothing. A cut with an answer missing is thrown away, and an answer is missing only if its cell has left the layout, so the tries end.
A backup during a restore was not staged.
