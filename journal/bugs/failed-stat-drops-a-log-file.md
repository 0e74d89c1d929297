# One failed `stat` dropped a file of the log

Found by an AI model that tested the system and had not written it.

## How it showed

At a lone node's boot, one `statx` of the newest log file failed with EIO. The node was ready, logged no error, and had lost over 2,000 acknowledged tasks.

## Cause

`raft-engine` lists its folder itself, and skips a file if `Path::is_file` is false, as it is on any error.

## Fix

The store lists the folder first, and the start fails unless the engine opens each of those files. It may create none before that, or it would begin a new log over the one that it had missed.

These took a failure for absence too, and now fail: the check of a tree of format 6, the look at a folder before an upgrade, setting data aside, removing a note from memory, the guard of `found`, the guards of `certs`, which would write over keys and secrets, and reading the map's copy or a damaged map.

## What it cost

Such a start stops and says why. The next one opens the store.

## Tests

`a_stat_that_fails_during_a_start_costs_no_data` fails the first and the second `stat` of every path in a store, of today's format and of format 6. It failed before, as did `a_secret_whose_stat_fails_is_not_written_over`. The other places have no test of their own.

The script that showed it waits for the node to be ready, so it now ends without a verdict. With one more start added, every task was there.

## Attempts to break it

An AI model that had not written the fix tried. It gave one EIO to each `stat`, open, listing and read in turn during a lone node's start, over 700 starts in all. Each either stopped or became ready, and the start after it had every object right. A node with etcd, and a folder of an older format, were not tried.
