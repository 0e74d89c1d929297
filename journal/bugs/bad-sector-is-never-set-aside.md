# One unreadable sector stopped a node after every start

Found by an AI model that tested the system and had not written it.

## How it showed

A sector under one object gave EIO. The node stopped nine times in 30 s, and never mended itself.

## Cause

An error from the system is never taken for damage, so that a full disk cannot empty every replica. It left no mark.

## Fix

When a read of the log, the manifest or a file of objects gives EIO, the store notes the file, and stops. The next start reads that file again, past the kernel's cache. If that fails too, while the note can be read in the same way, it is damage (`store/src/sectors.rs`).

## What it cost

An error that hits one file alone, through two starts, costs a rebuild. The data stays in `store/damaged/`.

## Tests

`a_file_is_taken_for_damaged_if_it_stays_unreadable_while_others_can_be_read` failed before. The script that showed it passes, with one stop.

## Attempts to break it

An AI model that had not written the fix tried. It put an unreadable byte in eight files in turn: objects, books, the manifest and three files of the log. Each cost one stop, after which the node set its data aside and caught up. The same fault under `map.json`, `store/identity` or `store/identity.copy` still stops every start, though each has a sound twin (`bad-sector-under-the-map`).
