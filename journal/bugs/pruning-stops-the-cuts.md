# `pruning-stops-the-cuts`: no cut was stored while old ones were deleted from a slow disk

Found by a model that had not written the code.

## How it showed

While 20,000 files were deleted at 2 ms each, no cut was stored for 50 s. The nodes' leases ran out, and the world was copied again.

## Cause

Deleting and listing blocked the command's only thread.

## Fix

Both run on other threads, and parts are deleted 16 at a time. Pruning and folding no longer wait for each other.

## What it cost

Nothing that was measured.

## Tests

`deleting_from_a_disk_lets_other_work_go_on`, in `node/src/backup/storage.rs`.
