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

## Numbers no longer need eras in order

`accept-loss` has its era chosen by a muster, which asks no other cell. So it could still choose a lower one, if the map lacked an earlier recovery whose clock was ahead.

The comparison that releases a held cell now asks every cell which era its numbers go by. If no new era is in a later second than all of those, it makes one up that is, and that serves only for numbers (`Comparison::raise`).
The held cell notes it in one entry with its own era, so a second run finds it. Every other cell has it before any is released. It is stored as the fence of a cell that does not exist, so no format changes.

The map never has such an era, and a cell that is born later gets no fence. So each mail now names the era that its sender's numbers go by. No run can reach a cell ahead of that.

To let each cell raise its own start at each new fence was not built. Cells that had seen different fences would then disagree for good.

It costs one byte in each mail, and about six once a world has been recovered. Two comparisons that overlap may skip twice, which gives listeners one more `gap`. Numbers that were already given twice are not mended.

## Tests

`a_new_era_is_above_that_of_every_cell_though_the_clock_is_behind` and `a_restored_run_skips_for_a_recovery_that_seems_older_than_its_backups` failed before the fix, which costs nothing.
So did `a_recovery_goes_above_that_of_other_cells_though_etcd_has_heard_of_neither`, in the simulator.

`numbers_skip_in_old_cells_and_new_for_an_era_that_is_below_another_cells`, in the simulator, failed without the raise, and failed for its newborn cell without the mail's era. It replaces an expected failure that looked only at one cell's books.
It gives `recover` the era that a muster would choose, since the simulator has no `accept-loss`. Both release a cell by the same code. It was not staged on real processes.

## Attempts to break it

An AI model that had not written the fix recovered two cells of five by a clock that was a year fast, and then two others by a right one. It then restored a backup of that world, and recovered all three of its cells. In that one run, the reader got 10 of 10 new events after each step, with rising numbers.

An AI model that had not written the fix tried its second half once. With etcd down, two cells of five were recovered by a clock that was a year fast, and then two others by a right one. The second eras were above the first, and under ffc20696 they were below. The reader got 10 of 10 new events with both builds, since no loss of events was staged.

An AI model that had not written the fix read the raising of numbers at a release, and found no fault in it. On six real nodes without etcd it ran `recover` by a clock an hour fast, and a reader got 10 of 10 new events in each of 5 runs. The `accept-loss` that followed never came to a release, with or without the fix, since cells waited for the dead nodes or for etcd. So those runs did not exercise the raise, or backups, drains and listeners after it.

An AI model that had not written the fix reached the raise on eight real nodes: `recover` by a fast clock without etcd, its survivors paused, and then `accept-loss` of two other cells. Numbers skipped again, and in two runs, one with a kill near the release, the reader got 10 of 10 events after the release, a restart, and backups with a drain. No loss of events was staged. It found that a backup's manifest lacks a raised start, so after a restore 3 missed messages of a channel that was made again were told as millions, in 5 of 5 runs.
