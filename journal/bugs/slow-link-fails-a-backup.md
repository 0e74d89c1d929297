# slow-link-fails-a-backup: a backup to a bucket timed out on a slow link

Found by an AI model that tested the system and had not written it.

## How it showed

A backup of 40 MB over a steady link of 0.8 MB/s failed after 31 s.

## Cause

The library allows 30 s for a whole request, and two pieces of 16 MiB were sent at once.

## Fix

A request now fails only if it stands still, for 30 s plus as long as it had been moving. That allows for the last bytes, which wait unseen in buffers.
While one is under way the node says so, and the command's own patience does not run out.

At first the library's own client was kept, and a chunk counted as sent when it was dropped. The test showed that it drops none until the end.

## What it cost

A store that dies late in a slow upload is noticed later.

## Tests

`an_upload_takes_as_long_as_it_needs_while_the_store_takes_its_bytes`, in `node/src/backup/bucket.rs`, failed before. `an_upload_fails_if_the_store_falls_silent` is beside it.

## Attempts to break it

An AI model that had not written the fix tried. It backed 38 MiB up to MinIO at 450 kB/s for each connection, with a patience of 5 s, and restored as much at 1 MB/s. The backup took 53 s and was whole, and the restored world had all 450 objects of the test. One lost reply to an upload's completion was borne in 3 runs of 3. When every such reply was lost, the backup failed and left no manifest.
