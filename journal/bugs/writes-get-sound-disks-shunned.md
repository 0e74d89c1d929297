# writes-get-sound-disks-shunned: an overload of writes was blamed on the disks

A model that had not written the code found it.

## How it showed

Three nodes were alike. After 15 s of an overload of large writes, two were shunned for `disk`, and the lead went from one to the next.

## Cause

A node had that ailment if one of its replicas was often ahead of its disk. That says which replica has the most to do, and an overloaded cell's leader always has.

## Fix

Each replica measures how long its syncs and checkpoints take for each byte of the log (`replica/src/toil.rs`). Followers tell their leader, and it tells them the best of all. To be ahead counts only if the replica's disk takes four times as long as that, or no other's is known.
Only replicas of one cell are compared, since they write the same bytes. A node with little to write would look slow, for its syncs.

With the same script no node was shunned for its disk in 80 s. One was for `links`, on a machine that was busy with other work.

## What it cost

A disk that is two or three times as slow as the others keeps its leads, unless a replica is ahead of it for five seconds on end.

## Tests

`a_leader_that_is_often_ahead_of_its_disk_stays_if_its_followers_disks_are_not_much_faster`, in the simulator.
