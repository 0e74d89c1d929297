# After a recovery, new events were deleted unread

Found by two AI models that tested the system and had not written it, each by itself.

## How it showed

`recover` gave up ten tasks that a reader and a listener had seen. Twenty more then committed, each with an event and a message. Ten of those events were deleted unread, and the listener missed ten messages with no `gap`. `accept-loss` did the same.
A takeover of a session that had been lost was also offered again, to another device.

## Cause

New events and messages took the lost ones' numbers, and a cursor is only a number. The cure of [restore-mutes-listeners](restore-mutes-listeners.md) skipped numbers only when a world was founded. Its page named this case as untried.

## Fix

Numbers also skip after each recovery, to the time of its era in microseconds (`api/src/numbering.rs`). Every cell has that era in its own books before the recovered one is released, since `recover` has always fenced them so. So the skip needs no etcd. A cell that is born later gets it from the map.
All runs skip, since none can tell in which cell it was at the time. Offers to take a session over go above the same number.

A restore's start is the same everywhere from the first moment, and a recovery's is not. That made three differences:

- A run stores the last recovery that it has skipped for, and takes a lower one for old news. With one number for both, it would skip at each move between two nodes that disagree.
- Gateways do not apply this skip before a task has. A listener that was sent past it would miss what a cell that has yet to hear of it still numbers the old way.
- So each new player's first message would have come with a `gap`, for good. A skip before an inbox's first entry is now crossed without one.

## What it cost

After a recovery, each channel and inbox that already had messages gives its listeners one `gap` with `missed` 0, at its next message. That goes for a world that an earlier release recovered, too. Each stores about 60 bytes more.

## Tests

`listeners_and_readers_that_saw_an_accepted_loss_get_all_that_follows_it` failed before the fix, with 5 events of 25.

## Attempts to break it

An AI model that had not written the fix tried. It held for listeners that stayed or came back through 11 recoveries of three and five nodes, with restores between them and after an upgrade of a world that 298533c1 had recovered, and for a reader with its own cursors through 4 runs of `accept-loss`, a drain of all old nodes and two standbys. When one of two recoveries was run with a clock an hour wrong, and they were of different cells or had a restore between them, nothing skipped and 10 events of 20 were lost, in 5 runs of 5. With etcd down, a returning listener lost its cursors and all 20 new channel messages, in 3 of 3, and a node that has no etcd did the like after `accept-loss`. After a restore and two recoveries, a listener got 30 direct messages again, in 2 of 2, which it did not before the fix.
