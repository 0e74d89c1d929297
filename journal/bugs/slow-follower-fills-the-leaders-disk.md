# slow-follower-fills-the-leaders-disk: the log that was kept for a laggard stopped its leader

Two models that had not written the code found it. The other called it `overload-fills-the-leaders-disk`.

## How it showed

Under writes of 100 MB a second or more, one follower fell behind. Its leader's log grew to 5.4 GB for a world of 160 MB, or to 1.4 GB for one of 50 MB, and the node stopped with `No space left on device`. That ended the seeding of a world on 150 servers.

## Cause

The allowance for a laggard was for each cell, and never looked at the disk. And `raft-engine` took the kept log for an idle cell's, and copied it, more slowly than the log grew. No file was deleted until the copy had ended.

## Fix

The store chooses which of the log's files are emptied, and never copies a long log. The node keeps [one account of its disk](../630-one-account-of-a-disk.md), and lets every kept log go at once when the disk gets tight, or the log's files exceed the node's bound.
A backup's bookmark then keeps its entries in memory only.

With the same two scripts no node stopped. The logs peaked at 3.1 GB on disks of 5.4 GB, where the manual allows 3.7, and the disks of 1.5 GB at 1.0.

## What it cost

On a small disk a laggard needs a snapshot sooner. The log is never more than an eighth of the disk without a laggard.

## Tests

`a_log_that_is_kept_for_long_is_not_written_twice` in the store, and `a_leader_gives_up_the_log_that_it_keeps_for_a_laggard_before_it_refuses_anything` in the simulator.
