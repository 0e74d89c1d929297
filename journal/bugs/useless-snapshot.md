# useless-snapshot: a replica pulled a whole snapshot that could no longer be of use

## How it showed

In the independent check, `stage.py heavy_writes --how lagging,still --players 2 --seed 31138`. After 1.5 GB of writes, the node with the slow disk caught up 53 s after that disk was well again, and the check allows 40.
Four cells installed two snapshots each. No answer was wrong.

With syncs of 60 ms in place of 300, in a debug build, it showed again. The two cells whose snapshots had begun during the writes installed two each, and those that began afterwards one.

## Cause

A snapshot is of use only if the leader still has the log behind it. The writes outran [what it keeps](../44-catching-up.md), so it dropped that log. It knew then that the snapshot was in vain,
but let the replica pull all of it, long after the writes had ended, and only then offered the next.

## Fix

The leader offers a newer snapshot as soon as the useless one has gained on the log by the usual allowance, since the next one will then do (`cell/src/replication/retention.rs`).
That counts as a snapshot in vain, so more log is kept for the next, and repeated bursts cannot make a replica start over for ever.

To start over as soon as the log is dropped would be simpler. But under a steady load every attempt would then be cut short, and raise the allowance, so the leader's memory would grow within seconds.

## What it cost

Nothing in encodings. The allowance grows at the same points as before, only sooner. With the default limits, up to 640 MiB more are still pulled in vain.

## Tests

`a_snapshot_that_a_burst_has_made_useless_is_not_pulled_to_its_end`, in `sim/tests/scenarios/catching_up.rs`, installed two snapshots without the fix, and installs one with it.

The first case was run twice with the fix, in a debug build, with a load average of about 50 on 32 cores. No cell installed a second snapshot. With the data on a tmpfs, as at first, it passed: 560 MB were caught up in 20 s.
With the data on a disk that was busy with other work **it failed**, since 750 MB took 56 s. There the receiver's busiest thread was its compaction. With syncs of 60 ms, six cells installed six snapshots, and took a minute, in which
six elections each started a pull over. So the second snapshot is gone, but we have not shown that 1.5 GB fit into 40 s. That needs a release build on a quiet machine.

`heavy_writes --how hung --players 2 --seed 42063` had failed in the same way. It was run once with the fix, as above on a tmpfs, and passed. The one snapshot that began as the disk hung was replaced
within seconds of its recovery. Each cell installed one, and 920 MB were caught up in 21 s.

## A replica that is slower than its cell's log

This had been suspected as a bug of its own. It is true, and we do not mean to change it. Such a replica can catch up only if the cell slows down to its pace, and then
[one slow disk would stop its cells](slow-disk-keeps-the-lead.md). What can be asked is that the cell goes on, that the node does not pass for ready, and that it catches up when it is fast enough again.
Staging that found [ready-without-its-snapshot](ready-without-its-snapshot.md).

## Attempts to break it

In the simulator, with the limits of that test, bursts of 50 to 1,000 tasks came 1 to 10 s apart for as long as an empty replica was catching up. In all 24 runs it caught up within 40 s, and its node began four snapshots at most.
Four of those patterns were also run with the fix taken out. The longest log that a replica kept was 145 to 249 kB with the fix, and 93 to 249 kB without: half as much again at worst. One pattern took 3 s longer with the fix, and two up to 15 s less.
The test fails with the fix taken out.
