# full-voter-never-catches-up: a snapshot was judged without its size

Two models that had not written the code found its two sides. The other is `half-full-disk-never-catches-up`.

## How it showed

A voter with 39 MiB free refused a snapshot of 2 MB for good, and when another node died nothing could be read. And a node that was 55% full pulled a snapshot that could not fit, threw it away at its reserve, and began again every 33 s.

## Cause

An offer did not say how large its snapshot was. A replica refused all of them at its reserve, and none before.

## Fix

The offer has the size. A replica begins a snapshot only if that fits with an eighth to spare, and gives it up when the rest no longer does. One that replaces the replica's data may use half of the reserve, since that data is then freed.
Otherwise it says how much it lacks, to operators and to the planner. Of snapshots that do not fit together, the first cell's goes on.

The planner gave away only the seat of a full node that had no vote yet. Now it has [one rule for any replica that gets nowhere](../642-replicas-that-get-nowhere.md), with a vote or without: it is replaced, or `status` says why it cannot be.

To erase the old data first would make more snapshots fit. That was not done: the replica's log may be one of the two that have a commit.

The voter with 39 MiB now catches up. On the disks that were 55% full no snapshot was begun, where five had been. That script's data has since been spread over all four disks, so its snapshot fits.
With all four at 70% and no room anywhere, the replica stays behind until an operator makes room, and `status` says where and how much.

## What it cost

While a snapshot uses the reserve, the node's other cells may refuse to grow.

## Tests

`a_voter_begins_a_snapshot_only_once_it_fits_and_says_what_it_lacks`, in the simulator.
In `control/tests/planner.rs`, `a_voter_that_gets_nowhere_is_replaced_at_once_if_it_lacks_room_and_otherwise_like_a_node_that_is_away` and the three after it failed with the planner's old rule.
