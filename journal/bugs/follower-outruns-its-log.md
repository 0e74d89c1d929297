# follower-outruns-its-log: a follower whose log hung kept all that it was sent

## How it showed

A review of fc20509 suspected from reading that a replica joins all that waits for its log into one write, that the engine refuses a write of over 2 GB, and that a node would so stop just as its disk came back.
[The fix for leaders](leader-outruns-its-disk.md) left followers out. In the simulator, with a follower's log hung for 18 s and a limit of about 100 entries, 721 gathered behind one write.
The sizes that would exhaust a real node's memory, or the engine, were not tried.

## Cause

We took Raft's window of 32 messages for a bound. But a follower answers heartbeats without waiting for its disk, so that a slow disk does not look like a dead one, and each answer frees a place in that window.
So it was sent up to 1 MiB more at every heartbeat, for each of its cells, until the node [stopped after two minutes](hung-disk-keeps-the-lead.md). A follower declined entries only when its *checkpoints* were behind.

## Fix

Leaders and followers go by one rule, `Replica::is_ahead_of_disk`. A follower with `max_backlog_bytes` behind a write to its log declines entries, as if they were lost.

## What it cost

The leader sends those entries again.

## Tests

`a_follower_whose_log_hangs_takes_no_more_entries_than_its_backlog_allows`, in the simulator, failed without the fix. Its first form also failed with the fix: the load outlasted the hang, and it counted the catching up.

## Attempts to break it

By reading, a follower cannot decline for good: the backlog counts only while a write is with the disk, and starts again from nothing with the next.
Every seed that ever failed passed with the fix, and so did 700 others, 400 of them with strains such as disks that hang.

Then 400 random runs in the simulator had a limit of 1, 100 or 2,000 bytes, tasks that wrote up to 30 objects, disks with up to 50 ms of latency that also hung, and a node away for 8 s, half the time with its disk lost.
So the leader needed a follower that declined, and many runs took snapshots. Every task was answered and every replica caught up while the disks stayed slow, and the histories were sound. No entry was larger than some kilobytes.
