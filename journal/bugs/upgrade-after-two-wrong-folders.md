# The upgrade refuses the right folder if its witnesses are of two wrong ones

**Open.** Found by an AI model that [checked a test](../286-replaced-tests-checked-again.md#the-exception-among-343-cases) and had not written it. 298533c1 serves this folder. Nothing is lost.

## How it shows

Under 298533c1 a node is started on a disk that it had replaced, which etcd records. Its note is from a start on an empty folder. The right folder is then upgraded, and is marked as having lost writes.

## Cause

298533c1 ignored etcd after a folder had been put back. This milestone is later than the note, of another run, and further on than the folder.

## Fix

None was built. A milestone of a real run on another machine is later and further on too, and format 7 does not say which disk it is of. To serve the one would serve the other, and lose commits.
Start the right folder once under the old build before the upgrade, or use `accept-loss` after it.

## Tests

`known_bug_the_right_folder_is_served_though_its_note_and_etcd_are_of_two_wrong_ones`.
