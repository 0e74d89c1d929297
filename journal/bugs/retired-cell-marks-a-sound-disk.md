# `retired-cell-marks-a-sound-disk`: a sound disk was marked for a cell that had gone

Found by an AI model that tested the system and had not written it, in the fix of [slow-clock-misorders-disks](slow-clock-misorders-disks.md).

## How it showed

After a drain, new disks and a restore of an older etcd, sound disks were marked for the retired cells, and lost their proof until they had caught up again. With the third node down, no cell got a leader. No release had this.

## Cause

etcd's old claim named cells of which the new disk knew nothing, and each of those was marked.

## Fix

Only a cell that both have had puts two folders in order. That also removes an exception for accepted losses.

## What it cost

A successor with a slow clock goes unnoticed if it logged only in cells that its predecessor did not have when it caught up. That was so before the bounds too, and half of one new test became an expected failure.

We first kept the marks, as the safe side. Then the check of the changed tests showed that `evidence.rs` had failed on this very bug, and had been altered to pass. It is as it was again.

## Test

`a_predecessor_that_had_a_cell_which_has_since_gone_has_passed_nothing` failed before the fix.

## Attempts to break it

An AI model that had not written the fix reran the case that showed the bug, on five real nodes. The sound disks were not marked and became ready, with all three up and with one down (one run each). After reboots with one down they waited for that node, and not for `accept-loss`. Old disks that returned after successors with a slow clock were still all marked (one run).
