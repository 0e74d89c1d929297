# strangers-keep-players-out: idle connections filled a small node

## How it showed

The guarantees say that players still get in while connections sit there and never log in. [Entry 94](../94-what-connections-can-hold.md) admitted that this was false for a node with fewer files or connections than `--max-strangers`,
which is any node with the common limit of 1,024 or 4,096 files. We staged both on a real node. Players were turned away until the stranger's own ten seconds were over, and a stranger can come again.

## Cause

Strangers were closed only while a newcomer waited for one of the `--max-strangers` places. One who found no file, or no connection, was turned away before it came to that.

## Fix

The same rule holds at all three limits: strangers who have had two seconds make room for a newcomer. At the limit on files, the door has them closed, and gives the newcomer a file below the limit. So it never lets in more than before.
Newcomers wait their turn while strangers hold the room: at a full gateway always, and at the door once the shortage of files has lasted two seconds. If players hold it all, they are turned away.

## What it cost

The door waits for that, for at most 2.5 s for each newcomer. A gateway that is full of players sends a newcomer away up to 50 ms later.

## What is left

Each place serves one newcomer in two seconds at worst, so where players have left little room, the wait behind strangers is long. Those who fill the backlog compete with players, as they do [at the other limit](../../docs/concepts/overload.md#what-connections-can-hold). The limits for each address are the defence against that.

## Tests

`strangers_who_have_every_connection_make_room_for_a_player` and `a_stranger_who_has_the_last_file_makes_room_for_a_player`, in `crates/node/tests/process/hoarders.rs`. Both failed without the fix, in a first form that differed in how players try again.

Two older tests filled a node's files with connections that never logged in. Their crowds now log in.

## Attempts to break it

**The first form of the fix did little against strangers who come back.** It turned a newcomer away unless some stranger had had two seconds. So the strangers were closed all at once, took all the room again, and were safe for two more.
On a real node, 900 of them did that while 100 players tried once each, over ten seconds:

| limit | strangers come again | players who got in | since newcomers wait |
|---|---|--:|--:|
| 1,024 files | when closed | 6 | 90 |
| 1,024 files | every 1.5 s | 9 | 91 |
| 700 connections | when closed | 8 | 100 |
| 700 connections | every 1.5 s | not run | 100 |

The slowest took 1.9 s. The tries began one second into the shortage, so about ten fell in the two seconds in which the door does not wait. Ten players who had logged in before were served after every run.
`a_stranger_who_takes_the_last_file_again_and_again_does_not_keep_a_player_out` and `a_player_waits_for_the_connection_of_a_stranger_who_has_just_come` failed on the first form.

By reading, peers and operators cannot be evicted: they have other ports, and only a connection to the players' port has a place. Nor is one whose token is being checked. An honest player who needs over two seconds to log in at a full node is.
