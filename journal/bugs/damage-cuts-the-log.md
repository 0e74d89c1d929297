# One flipped bit destroyed the sound writes after it

## How it showed

A review of fc20509 flipped one bit in the tenth of 500 writes in the newest log file. The store came back with 8 entries, had cut the file to 2 KB, and kept no copy.
A cluster catches up, but a lone node went on from the earlier world.

## Cause

`raft-engine` takes any bad write in its newest file for one that a crash has torn, and cuts the file there. `fjall` does the same to its journals.

## Fix

Each write is synced before the next begins, so only the last can be torn. Every write carries its number, in a checksummed record that begins with the folder's random id.
A start now looks for such records in whatever would be cut off. One from beyond the next write proves damage, and the data is set aside with those files as they were.
That needs no note in memory, so it works after a reboot too. No player knows the id, so no object can imitate a record and make a tear look like damage.

- The log's cuts are held back until every other check of the start has passed (`store/src/log/cuts.rs`).
- The store reads the journals before `fjall` does, and cuts a torn batch itself (`store/src/objects/journal.rs`).
- A start first syncs what a killed process may have left unsynced, so that two writes can never tear together.

## What it cost

A start reads the journals twice, which is up to about 130 MB. A store that used to go on from an earlier state now starts empty, and needs a snapshot.

## What remains

Damage to the very last write looks exactly like a tear, and that write is dropped. So is damage that wipes out every write after some point. No sound write is destroyed by either. If the machine has not rebooted, its note shows
that the disk is behind, and the replica catches up before it counts.

## Tests

`damage_before_the_last_write_is_not_taken_for_a_tear_and_destroys_nothing`, in `crates/store/tests/damage.rs`, damages the log and the journal all through one write. It failed on the old store. The review's own test now passes.
The tests of torn writes and of [power cuts](blobs-folder-not-synced.md) show that a real tear is still not taken for damage.
