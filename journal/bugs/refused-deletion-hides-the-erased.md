# `refused-deletion-hides-the-erased`: a spell of refusals left erased accounts in a bucket for good

**Fixed.** It was found by an AI model that attacked the fixes of backups and of worlds, and had written none of them.

## How it showed

While a bucket refused to delete versions, the follower hid 40 files. Once it had the right again, it no longer saw them, and one had an erased account.

## Cause

After a refusal a file was hidden, which is all that a plain backup needs. The first deletion also hid its file, to learn whether the bucket keeps versions.

## Fix

A layer's file is never hidden. Whether the bucket keeps versions is asked first.

## What it cost

One more request for each file that is deleted from a bucket without versions.

## Tests

`a_file_of_a_cut_that_cannot_be_deleted_stays_in_sight`.
