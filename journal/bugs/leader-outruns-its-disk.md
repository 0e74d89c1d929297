# A leader never said `busy` for its disk, and its memory had no limit

## How it showed

A review of fc20509 had one player keep ten large tasks in flight on a lone node. With a budget of 256 MiB it grew to 1,524 MiB in seven seconds, and refused nothing. Seeding Tidefall took a node to 22 GiB.

## Cause

A replica that was a whole checkpoint ahead of its disk counted as congested. But a congested leader refuses only while tasks queue for its thread, and that thread was keeping up.

There were three more ways round the limit. Timers went on at a trickle. Other cells borrowed objects, and what they wrote came back to this log. And a leader commits through its followers, so nothing
made it wait for its own log.

## Fix

A leader is *ahead of its disk* if `max_backlog_bytes` have gathered behind a checkpoint, or behind one write to its log. It then refuses new tasks and visitors, starts no timers, and ignores requests for loans,
which are asked again. Work that it has taken on is finished.

## What it cost

Load that a node used to absorb in memory now gets `busy`. While one leader's disk is that far behind, its timers are late, and a task of another cell that needs its objects waits, and after five seconds is `unavailable`.

## Tests

The four scenarios in `testing/sim/tests/scenarios/disks.rs` hang the leader's checkpoints or its log. All failed without the fix: about 240 entries were logged where 100 are allowed, and all 500 timers ran.
The one about loans also fails if only that rule is taken out.

The first case was run again. The node stayed under 385 MiB through all 4,000 tasks, and said `busy` 1,799 times. Tidefall's seeding of 680,000 accounts was run again on 06d371e, in a debug build with the files in memory.
With `--memory 2GiB` the node had at most 1.8 GiB, and about 200 files open, where it had had 2,382.

In a release build, with `--memory 2GiB`, that seeding of 2,720,655 objects ended after 477 s. The node's memory peaked at 1,779 MiB. Looked at every five seconds, its log had under 300 MiB, and it had about 200 files open.

## Attempts to break it

We looked for a way to stay ahead of the disk for good, by reading, and found none. Each of the two conditions needs a write that is already with the disk, and ends with its answer. So one entry beyond the limit does no harm.
While a leader lists slots that are to move, it begins no checkpoint, and the limit on checkpoints does not apply. A listing that hangs is left to [the watching thread](hung-disk-keeps-the-lead.md).

Three real nodes stayed within the sizing of their memory through [15 GB of large writes](garbage-never-collected.md#attempts-to-break-it), with 1,900 answers of `busy`.

The independent check found that the fix let [one slow disk stop its cells](slow-disk-keeps-the-lead.md).
