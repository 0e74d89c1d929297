# second-damage-deletes-the-first: data that had been set aside was deleted, though it might be the only copy

Fixed.

## How it showed

By reading, and then staged with a store. Damaged data is moved to `damaged/`, and the store starts empty. If that empty store was damaged too, as on a failing disk, it took the place of the first copy.
For a lone node, or a cell that has lost its other replicas, the first copy is all that a person could save anything from.

## Cause

Only the latest copy was kept, to spare the disk. Nothing asked whether the node had caught up in between. The same held for `store.damaged/`.

## Fix

A node that becomes ready leaves a file `replaced` in what it has set aside. Only such a copy is deleted for the next. Any other is kept inside the next, as `earlier/` (`store/src/aside.rs`).

## What it cost

A node that is damaged again and again before it has caught up keeps every copy, and may fill its disk. It then stops, and says so.

## Tests

`damage_to_a_store_that_has_not_caught_up_does_not_destroy_the_copy_that_was_set_aside`, in `store/tests/damage.rs`, fails without the fix.
`only_the_latest_damaged_copy_is_kept` demanded the deletion in every case. It now has the node catch up in between, and says so in its name.
`a_node_catches_up_whichever_of_its_files_are_damaged` shows on real processes that the file is written.

## Attempts to break it

A lone real node whose log had been deleted set its data aside, waited, and did not call that replaced. By reading, a copy that an operator puts back brings its `replaced` along, so that is now removed when data is set aside.

Another AI model found that a copy which was put back with an `earlier/` inside could not be set aside again: the node stopped with "Directory not empty", and lost nothing. The other copy now goes into the innermost.
`a_copy_that_is_put_back_with_an_earlier_one_inside_can_be_set_aside_again` failed before. The removal of `replaced` is now synced too.

Only read: a crash between the two renames leaves the first copy in `data/earlier`, which the next start sets aside with the rest. One during the deletion leaves a part of a copy that had been replaced. On a full disk a rename or the
note may fail, and nothing is deleted for that. A node is ready only when every cell that its map gives it counts its replica, so a world that waits for this data replaces nothing.
