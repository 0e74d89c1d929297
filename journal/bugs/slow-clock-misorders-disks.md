# A new disk whose clock is far behind seems older than the disk before it

Open. Found by the author of [the design](../285-evidence-of-a-loss.md#what-remains), by reasoning. It has been shown on the real store, and not on a cluster.

## How it shows

A node gets a new disk, on a machine that has no note of it. It catches up while etcd is away or wiped, and its clock is behind the old disk's last start.

- When etcd returns, the new disk is marked as having lost writes, though it has everything.
- If etcd was wiped, a return to the old disk goes unnoticed, provided that the old disk had itself caught up at a time that seems later.

## Cause

A folder that catches up settles all earlier runs. Where no witness has told it of the disk before it, only the clock says which are earlier.

## Fix

None has been tried. The order would have to come from the replicas that it catches up with.

## Tests

`known_bug_a_new_disk_that_caught_up_without_etcd_is_not_marked_though_its_clock_is_far_behind` and `known_bug_a_return_to_the_old_disk_is_noticed_though_the_clock_of_the_new_one_was_far_behind`.
