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
