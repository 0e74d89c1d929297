# Messages are objects, and the client holds the cursors

## The problem

A message must be sent if and only if its task commits, arrive in order and once, and be found again by a client that resumes at
a node which has never heard of it. Darkstar's channels had a coordinator and an event queue of their own, and lost their promises when a node failed.

## Options

| | a send costs | what is new in the cell |
|---|---|---|
| Copy each message to every member's inbox | a write for each member, so 1,024 members at most | nothing |
| Messages as a second kind of log entry, routed to gateways | little | retention, snapshots, moving a channel, and an order across moves |
| **A channel is an object that holds its latest messages** | one write | a subscription to stored bytes, beside those to views |

We took the third, and built only that one. Atomicity, order and durability then need no argument of their own.

The cursors are the client's. In the session they would turn every delivery into a write, and still be behind what the client has had.

## The wrong guess: that the inbox can say who is a member

The first sketch kept memberships only in each account's inbox, so that a channel would be small. But a gateway hears of the two objects
separately. If the channel's news comes first, it delivers what was sent after a leave. A marker in the channel's own run of messages does not
mend that, since a listener may fall behind the window, or forge a cursor beyond the marker.

So the channel lists its members too, and a message needs proof: either the version that has it still lists this membership, or the inbox says where
the membership ended. The sketch lives on as the planted bug `trust-inbox`, which fails 51 of 100 simulated runs. The price is that a join or
a leave rewrites the list, and so the limit of 10,000 members.

Joins and leaves are entries of the inbox, among the direct messages. That bounds the memory of ended memberships by the same window, with
the same gap, and tells a client when to drop a cursor.

## Keeping a send cheap

A task clones and encodes all of an object that it writes. At first the messages were a queue of values. Now both they and the members are
left encoded, so that a send copies two blocks. These are medians of 21 attempts with their diffs, for messages of 40 characters, on a busy machine:

| members | messages kept | object | send, at first | send, now | join or leave, at first | now | delta of a send |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 50 | about 30 | 2 KB | 5 µs | 5 µs | 16 µs | 13 µs | 75 B |
| 50 | 1,024 | 45 KB | 64 µs | 9 µs | 81 µs | 17 µs | 84 B |
| 1,000 | 1,024 | 51 KB | 64 µs | 9 µs | 248 µs | 113 µs | 84 B |
| 9,999 | 1,024 | 114 KB | 71 µs | 13 µs | 2.1 ms | 1.0 ms | 86 B |

The log and the gateways both get only the delta. A gateway still decodes the whole channel in each tick that has a new message: 0.12 ms for the second
row, and 1.2 ms for the last. It skips that when only the members have changed.

## Deleting a channel

At first nothing was deleted, so a game with a channel for each match would have grown for ever. Two things stood in the way.

A channel that is made again must not use a number twice, or an old cursor would skip its messages, or be given ones that were never meant for it.

| way | why not |
|---|---|
| A tombstone for each name | That is the growth itself. |
| An incarnation in each membership, and numbers from 1 | A gap in the inbox can hide a leave and a join, so cursors would have to carry it too. |
| Numbers from the clock | A clock may go back. |
| **256 floors, each the highest number of its deleted channels** | Chosen. It costs one read when a channel is made. |

And a gateway cannot tell a channel that has been deleted from old news that it did not exist yet. So a listener that waits for the last messages of a
missing channel asks again, and takes only the answer to that as proof. Then it gives a gap.

Of 200 simulated runs that delete channels, 126 failed without the floors, 18 without the gap, and 2 when the first news of a missing channel was believed.

An inbox stays. With a floor, every new account would start with a gap for entries that never were.
