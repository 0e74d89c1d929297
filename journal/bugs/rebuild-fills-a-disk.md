# rebuild-fills-a-disk: one death filled another node's disk, and stopped cells

## How it showed

Five nodes, of which n1 had 25 MB free. n5 died, and its replicas of 55 MB were rebuilt. In 8 runs of 8, n1 was given one, ran out of space and stopped. The cells that it shared with n5 then had one replica of three.
Up to ten starts in a row then failed at `map.copy`, for want of the space that its own half-pulled snapshot held.

## Cause

The planner knew nothing of disks, a replica took whatever it was sent, and a node saved its map before its store had cleared up.

## Fix

- **A node reports its room,** which is what is free beyond a *reserve* of a tenth of the disk, or 256 MiB at most. It also reports its replicas' sizes. Each report is a write to etcd, so a figure changes only when it is an eighth worse, or has been an eighth better for 30 s (`node/src/space.rs`).
- **The planner gives a replica only where one and a half times its size fits,** beside those that are being built there (`planner/room.rs`). That holds for rebuilds, drains, evening out, more replicas and new cells.
- **A node that comes down to its reserve all the same builds no further.** It gives up any snapshot and frees what it had staged, and a new replica takes no log. It says so, and the planner gives that seat to another node. A replica that has data still takes the log, since its cell may need its vote.
- **A node that starts with no room first deletes the files that its manifest does not name** (`Store::make_room`). That writes nothing, and does nothing unless the manifest and all its files are there.

With the same script, n1 never stops, and no cell is without a leader.

## What it cost

If no node has room, a cell stays a replica short, and a drain waits. That is better than a second node that stops.

## What is left

- Ordinary growth of the world still filled a disk, and stopped the node, until [growth-fills-a-disk](growth-fills-a-disk.md) was fixed. Slots are shared out evenly, whatever the disks' sizes.
- What a new replica has taken of the log is freed only when the log's files are next purged.

## Tests

Four in `control/tests/planner.rs` have `room` in their names, and two in the simulator `nearly_full`. All six failed with the checks taken out.
`room_is_made_in_a_closed_store_by_deleting_only_what_its_manifest_does_not_name` covers the deletion. No test starts a real node on a disk that is full.
