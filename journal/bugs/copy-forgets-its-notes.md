# `copy-forgets-its-notes`: a copy of a local world went back to its original's notes

Found by an AI model that tested the system and had not written it, in the fix of [twin-drops-the-claim](twin-drops-the-claim.md).

## How it showed

A copy of the folder of `dev` or `cluster up` was once given `-- --proof-dir DIR`, as the changelog then advised. At its next start with other flags it shared the original's notes, and both sound worlds were marked as having lost writes. So was the copy if both were always given the same `DIR`.

## Cause

Only the flag recorded that the folder was a copy, and the user's own replaced it.

## Fix

A copy keeps the name of its place, which goes inside whichever `--proof-dir` is in force, by a flag, a variable or a file.

## What it cost

Nothing.

## Test

`a_copy_keeps_its_notes_apart_whatever_proof_dir_it_is_given` fails without the fix.

## Attempts to break it

An AI model that had not written the fix ran the first case again, with `dev` and with a cluster of one, and with `--proof-dir` given once and always. Both worlds were served at all 16 starts that it judged. It did not try the variable or the file.
