# crash-loop-is-never-replaced: a node that was killed soon after every start kept its seats

## How it showed

One node of four was killed 1.5 s after each start, as for want of memory, and started again 12 s later. With `--replace-after-ms 20000` it still had its three seats after 95 s. So its cells had two replicas for nine tenths of the time.

## Cause

The planner told a new process from a hiccup of etcd by the disk's lineage. A kill leaves that as it is, so each start was forgiven at once, and the absence before it forgotten.

## Fix

A report names its process by a random number. Only the same process is forgiven at once. A new one must run for 16 s, as one with a new lineage had to (`planner/relapses.rs`).

The first version also took a newcomer's first start for the end of an absence, since the map has a node before it reports. One crash in its first 16 s then looked like a loop, and a scenario of the simulator failed. So the first process that a planner sees is forgiven too, unless the map says that its node was away.

## What it cost

A node that is restarted on purpose every few seconds, for as long as `--replace-after-ms`, is replaced too.

## Tests

`a_node_that_is_killed_soon_after_every_start_is_replaced_though_its_disk_is_sound`, in `control/tests/planner.rs`, failed without the fix.
