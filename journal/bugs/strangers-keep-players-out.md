# strangers-keep-players-out: idle connections filled a small node

## How it showed

The guarantees say that players still get in while connections sit there and never log in. [Entry 94](../94-what-connections-can-hold.md) admitted that this was false for a node with fewer files or connections than `--max-strangers`,
which is any node with the common limit of 1,024 or 4,096 files. We staged both on a real node. Players were turned away until the stranger's own ten seconds were over, and a stranger can come again.

## Cause

Strangers were closed only while a newcomer waited for one of the `--max-strangers` places. One who found no file, or no connection, was turned away before it came to that.

## Fix

The same rule holds at all three limits: strangers who have had two seconds make room for a newcomer. At the limit on files, the door has them closed, and gives the newcomer a file below the limit. So it never lets in more than before.

## What it cost

The door waits for that, for at most half a second. It does not wait if no stranger has had its two seconds.

## What is left

Strangers who fill all the room within two seconds, again and again, compete with players, as they do [at the other limit](../../docs/overload.md#what-connections-can-hold). The limits for each address are the defence against that.

## Tests

`strangers_who_have_every_connection_make_room_for_a_player` and `a_stranger_who_has_the_last_file_makes_room_for_a_player`, in `crates/node/tests/process/hoarders.rs`. Both failed without the fix, in a first form that differed in how players try again.

Two older tests filled a node's files with connections that never logged in. Their crowds now log in.

## Attempts to break it

None yet.
