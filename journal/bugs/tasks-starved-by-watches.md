# tasks-starved-by-watches: tasks kept getting `busy` while watches waited for the disk

## How it showed

Seed 6861249837, in a sweep of new seeds at 637fa112: "no progress: task 31280 is still waiting", 100 s after the audit began. Its session did move on, but only by a task every two or three seconds. Nothing was lost.

The seed passes at f9495054. 106544a5 only shifts its schedule, from the snapshots at 6.6 s on. With that commit's marks left out, the debug trace is that of f9495054, line for line.

## Cause

Admission control had two places in this seed, and every waiting job took one, even if it waited only for its own cell's disk. About 1,000 watches a second were renewed, most at one cell,
whose cache of 3 KB could not hold their sessions. So several were nearly always waiting for the disk. They never queued, but they kept the queue shut, and a task that needed another cell got `busy`.
The number of places grows only with loans, of which there were few. With the default of 256 places, it takes as many watches that wait for the disk all the time.

## Fix

A watch takes no place until it has needed another cell (`Waiting::local_watches`). It still counts towards `max_waiting`.

## What it cost

A count for each leader. While many watches wait for the disk, more tasks may gather at once than before, up to the usual limit. This was not measured.

## Tests

`watches_that_wait_for_the_disk_do_not_shut_out_jobs_that_need_other_cells` fails without the fix. The seed is in `failed-seeds.txt`, and passes.
The fix shifts the schedule too, so it was also switched on only at 25 s, when the tasks were already starving. The run then ended 7 s later.

## Attempts to break it

Its author ran 600 seeds with watchers, which pass. By reading, watches whose rules need other cells still queue with the tasks, and enough of them can jam the queue, as any overload can.

Another AI model read the fix, and staged nothing. The count follows a flag on each parked job, which waking or taking the job clears once, so it cannot drift. Jobs are still bounded by `max_waiting`.
That model found one new flaw: [overdue-watches-counted-twice](overdue-watches-counted-twice.md).
