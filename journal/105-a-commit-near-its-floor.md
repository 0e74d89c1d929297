# A commit near its floor

[On separate machines](82-first-real-machines.md) a commit took 6 to 11 ms, where a round trip and a sync add up to 3. It passed through eight threads on its way, and we
blamed those. **That was the wrong guess: most of the excess was a queue for the disk.**

## Where the time went

The commit 4d0b08e, "Trial: time each stage of a commit", has all the variants below. It stamps every hand-off, and changes variant every half second, so that all variants meet the same noise. The next commit removes it.
`peak`, 6 nodes with one cell each, on one 32-core machine that ran nothing else, with `--round-trip-ms 2 --sync-ms 1`. Means in µs, with 12,000 players, from one run of 33 s.

| stage | before | with the three changes below |
|---|--:|--:|
| the leader's poll, in which it seals the entry | 289 | 249 |
| the outbox, each way | 141 | 22 |
| the socket and the reader's thread, each way | 267 (132 in the next variant) | 150 |
| the simulated network, each way | 1,097 | 1,078 |
| waking the follower, and its poll | 173 | 153 |
| **behind the follower's own last append** | **1,440** | **921** |
| **behind a sync for other cells** | **1,262** | **350** |
| the write and the sync | 1,700 | 1,692 |
| waking the follower again, and its poll | 135 | 113 |
| waking the leader | 173 | 156 |
| the commit, which takes the quicker follower | 7,327 | 5,701 |

The floor here is 3,700. A task also waits for the gateway's round: its answer for 570 µs, and its request, which we did not time, presumably as long.

A replica has one append under way. When that was answered, the log's thread began the next sync at once, for the other cells, and the replica's next append missed it by 0.1 ms.
So on a busy disk the cells took turns, and an entry waited for the rest of one sync, the whole of another, and then its own.

## What was tried

The mean commit in µs, one run for each column. Differences below about 200 are noise.

| | 12,000 players | 6,000 | 12,000, with no delay on syncs | |
|---|--:|--:|--:|---|
| before | 7,327 | 7,669 | 3,653 | |
| A. A replica's thread writes replication's packets itself | 7,123 | 7,483 | 3,687 | kept |
| B. Zeros are written ahead of the log's end | 7,112 | 6,714 | 3,640 | kept |
| A and B | 6,953 | 6,783 | 3,513 | |
| **and C: the next sync waits for the replicas just answered** | **5,701** | **5,667** | 3,556 | kept |
| A, B, and every sender writes all its packets itself | 6,908 | 6,620 | 3,438 | 10 to 14% more writes, and a leader would make one for every node |
| A, B, and a leader's own append waits up to 1.5 ms for company | 6,764 | 6,644 | 3,583 | |
| A, B, C and that | 5,691 | 5,297 | 3,660 | gained in one run of three, and the store would have to know who leads |
| A, B, and an idle log waits 0.2 ms for company | 6,901 | 6,509 | 3,634 | |
| A, B, and an answer wakes the gateway within its round | 6,934 | 6,628 | 3,618 | see below |

**A** takes two of the eight wake-ups away, and a fifth of the writes off the links' thread. It costs the leader's thread 50 µs for each entry, and 2 to 4% more writes.
The link's thread still finishes what the socket would not take, and does all the rest: `peers/wire.rs`.

**B** matters until the log is old enough to [reuse its files](14-one-log-and-one-tree.md). Syncing 8 KB on a very busy machine took a median of 236 µs in a growing file, 136 in a written one,
138 with direct writes, and 133 with 256 KB of zeros ahead. We did not try the engine's `prefill_for_recycle`, which writes the whole log before a node can start. Zeros go only where
the engine has asked for room, since it cuts that off when it closes a file. After a crash they look like the stale end of a reused file.

**C** waits until each replica has had its turn, or for a fifth of the last sync: `store/src/turns.rs`. The trial spun for up to 0.3 ms instead. If a replica could have several appends under way,
this could go, and the first of the two bold rows with it. Overlapping syncs were not tried: the engine looks for a tear only in a file's last write.

**Waking the gateway** cut an answer's wait from 570 to 80 µs, but gateways woke 4,200 to 5,300 times a second on each node, not 1,770. That grows with the number of leaders that answer a gateway.
Try it again when most answers come from one.

**Receipts** are at most ten a second on a link, among about 1,700 writes, so nothing is gained by having them ride along. The kernel's own acknowledgements are another matter: 0.48 for each
segment of data, since each direction has its own connection. One connection for both could save up to a third of the segments. That is not built.

## The result

Before (bcb48fd) and after, in turn, without the trial's stamps. With the delays above and 12,000 players, one run each, in ms:

| | commit | p50 | p99 | `craft` p50 | `bid` p99 | CPU, µs | writes a task |
|---|--:|--:|--:|--:|--:|--:|--:|
| before | 6.9 | 14.5 | 44.6 | 13.7 | 71 | 176 | 0.85 |
| after | 5.6 | 12.9 | 37.9 | 12.2 | 68 | 176 | 0.93 |

With 25,000 players on three nodes and no delays, the comparison is **not settled**. The host kept the machine waiting in three of the four runs, among them both of the new build's:

| | CPU, µs | p99, ms | seconds that the cores waited for the host |
|---|--:|--:|--:|
| before | 146 | fell behind | 101 |
| after | 169 | fell behind | 164 |
| before | 132 | 37 | 1 |
| after | 131 | 149 | 47 |

None of this has been measured on separate machines yet.
