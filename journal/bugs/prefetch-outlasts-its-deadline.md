# `prefetch-outlasts-its-deadline`: a task whose objects took over 5 s to arrive never ran

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

On idle links of 100 Mbit/s, a timer prefetched 120 objects of 1 MB. They arrived steadily, but it was given up after 5 s, and began again for good. A player's task like it was `unavailable` each time. Read one by one, the objects took 7 s.

## Cause

A job's deadline and patience started afresh only when an attempt got further. A job that has asked for all its objects makes no attempt until they are all there.

## Fix

Both also start afresh when a job has more of its objects than it has had since its last stall. A stalled job whose objects begin to arrive is tried again, so that it pins them.
While they trickle in, it is tried once a second, which tells its gateway and its session that it is alive.

## What it cost

A task that needs both a slow object and one that never comes is rejected later: 5 s after the last arrival. A long prefetch runs the start of its handler once a second.

## Tests

`a_task_whose_objects_keep_arriving_outlasts_its_deadline_and_its_gateway_is_told_so` failed before the fix.

In the case that showed it, the timer now runs after 7 s, and the links carry 75 MiB.

## Attempts to break it

An AI model that had not written the fix tried. It had two players and a timer prefetch the same 120 MB at once, on links of 100 Mbit/s, beside a writer, a kill or both. In all three runs all finished within 7 s. On narrower links a lone timer had still not run after 90 s: in three runs of three at 20 Mbit/s, and two of three at 30. Read one by one, the same objects took 32 and 22 s (`prefetch-silences-a-cell`).
