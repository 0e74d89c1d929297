# `cold-reads-run-away`: a task that read many large objects was a runaway after a restart

## How it showed

A review of fc20509 once saw a task that read 300 objects of 1 MB barred, and its cell change leader four times. It was then staged: a task prefetches and reads 80 objects that take 10 ms each to decode.
After a restart it was `runaway`, and cost its cell a leader.

## Cause

Decoding counts towards a handler's 250 ms, and only the cache decides how much of it one attempt has to do.

## Fix

An attempt that has decoded 4 MiB ends before it decodes more (`Host::pause`), as if an object were missing. What it has decoded stays in the cache, so the next gets further, and the leader attends to its other duties in between.
Such an attempt does not count towards `unsettled`. To excuse the time instead would have left the leader silent for seconds.

## What it cost

Such a task runs again from the top for each 4 MiB, and most objects [count twice](two-panics-in-drop.md#attempts-to-break-it). Its deadline of 5 s is not put off for that, so it may be `unavailable`. Objects that take over 50 ms a megabyte to decode still need a higher `--handler-cpu-ms`.

## Tests

`a_task_that_reads_much_that_is_not_decoded_yet_is_no_runaway`, in `crates/node/tests/process/runaways.rs`, failed before the fix. `a_task_that_pauses_to_decode_is_not_unsettled` is in `job.rs`.

## Attempts to break it

On three real nodes and a crowded machine, six players in turn read 300 such objects. In that one run all six got the right answer, the first after 9 s, and there was no election and no runaway.

`tasks_and_timers_that_decode_more_than_the_cache_holds_run_once_while_others_want_their_objects`, in the simulator, has tasks and timers read and borrow 14 MB with a cache of 4 MiB, while two other cells write the same objects. Each ran once.
On one real node and on three, with caches of 16 MiB and of 1 GiB, a task read 80 cold objects of 1 MB. All 16 calls were answered rightly within 1.7 s, with no runaway. Hooks and the rules of watches were only read: to them a pause is a missing object.
