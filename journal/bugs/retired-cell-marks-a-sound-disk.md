# `retired-cell-marks-a-sound-disk`: a sound disk is marked for a cell that has gone

**Open.** Nothing is lost. Found by an AI model that tested the system and had not written it, in the fix of [slow-clock-misorders-disks](slow-clock-misorders-disks.md).

## How it showed

After a drain, new disks and a restore of an older etcd, sound disks were marked for the retired cells, and lost their proof until they had caught up again. With the third node down, no cell got a leader.

The fix that caused this stays, since its bug lost commits.

## Cause

etcd's old claim named cells of which the new disk knew nothing, and each of those was marked.

## What was tried

Only cells that both folders have had were let put them in order. That was built. But an old disk was then served if its successor, with a slow clock, had logged only in another cell, and `neither_its_own_later_terms_nor_its_milestones_hide_that_return_until_the_loss_is_accepted` failed.
A needless mark is better than that, so it was taken out. The map knows which cells have retired, but a restored etcd's does not yet when its milestone is judged.

## Test

`known_bug_a_predecessor_that_had_a_cell_which_has_since_gone_has_passed_nothing` is expected to fail.
