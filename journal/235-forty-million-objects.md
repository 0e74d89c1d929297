# Forty million objects

**The question.** The store had been measured with two million objects, and a cluster with a few hundred thousand. What grows with their number?

## Making them fit

| option | verdict |
|---|---|
| A benchmark of the store alone | Not enough. It has no loans, no logins and no audit |
| No lore in any object | Objects of under 256 bytes are placed differently, and those of under 512 take one read and not two. It would flatter us |
| No lore for offline accounts | Still 50 GB a replica, since a journal's quests take 4 KB |
| **No lore and no quests for offline accounts** | Chosen: 10.9 GB a replica. The objects of those who play keep their size |

## What grew

[The figures](../docs/reference/scale.md#many-objects) needed no change to the store. I had expected three troubles, and saw none.

| guess | what happened |
|---|---|
| The indexes make a start slow | It read 58 MiB and took 2 s |
| The disk's read-ahead of 8 MB swamps random reads | In a small world, 4,200 cold loads read 31 MiB on the leader. At full size a node read 0.7 to 1.3 GB in a run, with its checkpoints and its warming, and the files evicted every 2 s |
| Eight reading threads are too few for a cold start | With 12,000 players, the first second's p99 was 22 and 26 ms. This disk is fast, and one that takes a millisecond was not tried |

One thing was large at every size. An empty node peaked at 240 MiB, since it read its whole program, with 200 MB of debug information, to hash it. It now reads pieces.

## What missed

- **The first run in a new world** refused 4,270 tasks in its first two seconds, and was within the tick from the third. Its players' objects had to be read and also moved to the working cell. In later runs they had only to be read. I did not find out which of the two limits it.
- **The audit** reads every object, and took a node to 2,366 MiB with `--memory 2GiB`. The likely reason is that the cache takes a decoded object to cost its encoded size, and that huge pages are partly used. That was not measured.
