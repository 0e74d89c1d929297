# Timers on disk, and quotas

## The problem

A timer is an object on disk, but its alarm was in the books, in memory, on every replica, and twice more on the leader. A review by an AI model had one account make 1.4 million in 40 s.
When they fell due, thousands rang at once and players were told `busy`.

## Where alarms go

| option | verdict |
|---|---|
| An index in the store, ordered by time | The store has no ordered scans across its overlay, and snapshots, backups and moving slots would each need to learn of it |
| An object for each second | Setting a timer would read from disk, and one second can hold a million |
| **Sheets** | Chosen. When the books hold over 16,384, the later half is sorted into objects of 256, each with one alarm that brings them back |

A sheet is an ordinary object and its alarm an ordinary alarm, so nothing else had to change, and sheets of sheets come free. Two drafts failed on paper. Moving out one sheet at a time makes each span all of time,
so that all are opened together, again and again: quadratic. And a sheet that rings *with* its first alarm can be opened before that has rung, and put away again, for ever. It rings a millisecond after.

At most 128 alarms are under way, and none rings while players queue, except for a trickle. One that gets no answer is put off, so that those which wait for a lost cell cannot fill the books.

Three nodes with a budget of 256 MiB, one account with its quota raised, and 30 other players. Single runs, on a busy machine:

| build | timers | memory once made, and at most, MiB | time to run them | the others' p99 and worst, ms |
|---|---|--:|--:|--:|
| 994c586 | 1.4 million, due together | 663 to 728, 908 | 4.5 s | 4,244 and 4,428 |
| ab8e8cd | the same | 316 to 366, 429 | 19.6 s | 31 and 177 |
| ab8e8cd | 4.2 million, due together | 397 to 422, 497 | 48 s | 34 and 283 |
| 994c586 | 1.4 million, over 60 s | 600 to 664, 681 | 60.3 s | 14 and 68 |
| ab8e8cd | the same | 348 to 378, 439 | 60.5 s | 29 and 94 |
| ab8e8cd | the same, with the machine overloaded | 371 to 377, 454 | 64 s | 234 and 427 |

Memory no longer follows the number of timers. It is still over the budget, mostly by what the allocator keeps for two minutes: told to return it at once, the nodes had 240 to 277 MiB.
**A burst runs four times slower than it did,** and a steady stream costs the others more. One run had a stall of 1.6 s, while no timer was due, which we cannot explain.

## Quotas

**Timers and ids** are counted exactly, in an object for each account that the task writes along with them. A limit for each node would be multiplied by 400, and a limit on the rate would not bound timers that are far off.
The count would be a hot object in a game whose creatures all descend from one player, so a timer that repeats, or sets just its own successor, does not touch it. Nor do operators' timers, or the world's.
The price is one more object for other timers: in the runs above, 1.09 million of 1.4 million travelled, probably to reach it. Ids are kept for good, so their quota is for each day.

**Sessions** are limited at each node, in memory. With a durable count, logging in would depend on one particular cell being alive.

What is not bounded: the alarm of a cancelled timer stays on its sheet until it is due, at about 40 bytes.
