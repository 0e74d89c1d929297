# small-edits-fill-a-disk: small changes to large objects filled a disk that could then collect no garbage

A model that had not written the code found it in [the account of a disk](../630-one-account-of-a-disk.md), before that was released.

## How it showed

A disk of 200 MB was 60% full of objects of 32 KB, and players changed 200 bytes of one at a time. After about 150,000 changes, free space fell from 58 to 7 MB in seconds. Every write then got `busy`,
and to delete a third of the objects freed nothing. Once a node stopped with `No space left on device`.

## Cause

A checkpoint writes again all the changes that an object has gathered, or the whole object. The account expected it to be as large as its log.
And garbage was collected only with what was spare beyond half a reserve, so a disk that had got below that stayed there.

## Fix

- The store counts what each checkpoint writes again, and the account expects as much of the next.
- Garbage is collected with all but a sixteenth of the reserve, so that goes on after the node has stopped logging.

The second alone made it worse: in one run the node stopped, with nothing free.

## What it cost

Under such a load, writes get `busy` in bursts while a quarter of the disk is free. In the script they fell to about a tenth. Collection leaves less of a margin for a write that was not foreseen.

## What is left

With one node and changes in no order, the script now passes. **With three nodes and each object changed in turn, it still fails.** No node stopped, but one checkpoint left 25 MB free, which was too little for the merge.
Writes and players' logins were then refused. An operator can still log in, and deletions make the merge smaller, but that was not tried there.
After a restart of all three, two disks had nothing free. Each is one run.

The forecast goes by the last checkpoints, and a restart forgets it. One that is far larger than those can still fill the disk, as when most objects are written afresh at once. The node then stops, and stops again at each start until the disk has been enlarged.
And gathered changes count as live data, so they can make a disk full though the objects have not grown. A cure would write a checkpoint in pieces, and collect garbage between them. That was not tried.

## Tests

`a_disk_that_has_just_stopped_logging_can_still_collect_a_file_of_garbage`, `a_checkpoint_is_expected_to_rewrite_as_much_as_the_last_ones_unless_nothing_has_changed` and `a_checkpoint_of_small_edits_tells_how_much_it_has_written_again`.
`known_bug_checkpoints_of_equally_small_edits_take_about_equal_room` shows how checkpoints outgrow their log.
