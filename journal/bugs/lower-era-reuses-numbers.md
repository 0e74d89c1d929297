# A second recovery, by a slower clock, skipped no numbers

Found by an AI model that tested the system and had not written it, in the fix of [recover-reuses-numbers](recover-reuses-numbers.md).

## How it showed

Two cells were recovered from a machine whose clock was an hour fast, and later two others by a right one. A reader got 10 of the next 20 events.

## Cause

An era was put above its own cell's only, and a run of numbers takes a lower one for old news.

## Fix

`recover` and `accept-loss` go above the highest era in the map. A run forgets its last recovery when it is restored.

The map lacks an era until etcd has heard of it, so `recover` also goes above the era of every replica that its survey sees. That needs no further request.
An id from 2,047 rounds an era up by as much as six days, which acts like a fast clock. The same two rules cover it.

## What remains

`accept-loss` has its era chosen by a muster, which asks no other cell. So it can still choose a lower one, if the map lacks an earlier recovery whose clock was ahead, or whose survivor's id was 2,047 or more.
A muster needs etcd, so the recovered cell must have had no leader since etcd returned. No cure was built. The comparison that releases the cell sees all eras, but a held cell has a leader, and takes no decree for a higher one.
`known_bug_numbers_skip_for_an_accepted_loss_though_the_map_lacks_the_era_of_a_faster_clock` shows it on a cell's books. It has not been run on a cluster.

## Tests

`a_new_era_is_above_that_of_every_cell_though_the_clock_is_behind` and `a_restored_run_skips_for_a_recovery_that_seems_older_than_its_backups` failed before the fix, which costs nothing.
So did `a_recovery_goes_above_that_of_other_cells_though_etcd_has_heard_of_neither`, in the simulator.
