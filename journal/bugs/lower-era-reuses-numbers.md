# A second recovery, by a slower clock, skipped no numbers

Found by an AI model that tested the system and had not written it, in the fix of [recover-reuses-numbers](recover-reuses-numbers.md).

## How it showed

Two cells were recovered from a machine whose clock was an hour fast, and later two others by a right one. A reader got 10 of the next 20 events.

## Cause

An era was put above its own cell's only, and a run of numbers takes a lower one for old news.

## Fix

`recover` and `accept-loss` go above the highest era in the map. A run forgets its last recovery when it is restored.

## What remains

The map lacks an era until etcd has heard of it. So with etcd away for both recoveries, and a wrong clock at one, this can still happen. That has not been run.

## Tests

`a_new_era_is_above_that_of_every_cell_though_the_clock_is_behind` and `a_restored_run_skips_for_a_recovery_that_seems_older_than_its_backups` failed before the fix, which costs nothing.
