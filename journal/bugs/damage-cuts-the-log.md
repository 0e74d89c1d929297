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

## Attempts to break it

Two flaws were found by reading, and are fixed. Each has a test in `damage.rs` that failed first. Both tests stage the files, and neither case was met in a run.

- **The fix could set sound data aside.** A full disk can refuse a batch half way, and a flush that was already due can then begin the next journal. The torn batch was then in a journal that was not the newest, which counted as damage.
  Now an empty journal does not count as a later write. The test is `a_torn_batch_before_a_journal_that_was_never_written_to_is_no_damage`.
- **One sound write could still be destroyed.** If a journal had two batches, and damage hit the number of the first, the second passed for the torn one. Now a whole batch after a bad first one proves damage.
  The test is `damage_to_the_receipt_of_a_journals_first_batch_does_not_destroy_the_second`.

The same search found [an older bug](unfinished-table-taken-for-damage.md). About 5,000 more [power cuts](blobs-folder-not-synced.md#attempts-to-break-it) set nothing aside.
