# growth-fills-a-disk: a world that outgrew its disks stopped its nodes

It was known since [rebuild-fills-a-disk](rebuild-fills-a-disk.md). A model that had not written the code showed it with plain inserts.

## How it showed

A cell's replicas fill together, so two or three nodes stopped within seconds with `No space left on device`. Nothing could then be read, or deleted. A restore into disks that were too small did the same.

## Cause

No task, timer, load or merge asked whether there was room. And a deletion freed nothing until a third of a cell's files were garbage.

## Fix

[One account of the disk](../630-one-account-of-a-disk.md). A task that would add data to a full disk gets `busy`, whether that is its leader's, a follower's or a lender's. Timers and hooks stay pending, a full cell keeps no object that it is sent,
and a restore is refused with the reason. A merge or a collection begins only if it fits, and on a tight disk a sixteenth of garbage is enough for one.

On three disks of 300 MB, a hundred players who made objects of 32 KB as fast as they could left 44 MB free. Rewrites then took that to 28, which is 2 MB into the reserve, and a third was deleted and made again.
With objects of 300 bytes on disks of 150 MB, growth ended with 54 MB free, and merges left 23. A restore of 183 MB into disks of 150 was refused, and went through once they had been enlarged. Each is one run.

## What it cost

The last one and a half reserves of a disk are not used for data, nor the room for one merge. One full replica stops its cell's growth until the planner has moved it.

## Tests

`a_world_that_outgrows_its_disks_stops_no_node_and_grows_again_after_deletions` runs real nodes on disks of 64 MB. The simulator has `scenarios/full_disks.rs` and the mode `full-disks`, and the store `on_a_tight_disk_a_few_deletions_free_their_space`.
