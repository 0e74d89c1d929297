# `second-founding-leaves-no-record`: a folder was not told that it lacked a second world's tasks

The whole suite found it on a crowded machine. It came with [the claims of format 9](../301-a-loss-is-judged-by-places.md), so no release has it: by reading, 92b0118b marks that folder.

## How it showed

etcd went back to before the world had opened, and the node started on an empty folder. It founded the cells again, and committed a task. Then its real folder was put back.

The node stopped, since the maps had parted ways. If the operator then deleted etcd's map, the node should have asked for `accept-loss`, for the task in the other folder. It might not.

## Cause

A claim had one record for each cell, and a folder that lacked it could only raise it. The second founding's log starts again from nothing. While it ended before the first one's record, it left no evidence.

The existing test had two logs of about one length, and so passed by chance. Forty more tasks in the first world showed the bug in 3 runs of 6.

## Fix

Records and bounds are kept for each *founding* of a cell. The map already names that, and the node adds the name to each append. A place is compared only with those of the same log.
Entries from before the map has the name, and those of earlier formats, count as the folder's own log. No task commits before it has.

| option | why not |
|---|---|
| Keep both records where neither has the other, with no name for the founding | The real folder's bound is in a later term than the whole of the second log, and would excuse it |
| Drop the record's name, and keep its place | The same, if that folder has logged nothing since it caught up. And if no witness knew of the first founding, there is only one record |

Neither was built.

## What it costs

A record in a milestone takes up to 18 more bytes, and one in a note 9. The history is written once more in each replica's life.

## Tests

`a_folder_lacks_the_tasks_of_a_second_founding_though_its_own_log_is_of_a_later_term`, on a real node, was the expected failure. `store/tests/losses.rs` has both orders, with and without a witness of the first founding, and `accept-loss`.
