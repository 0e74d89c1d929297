# A muster of seats that have moved

*Overtaken in part by [90](90-the-roll.md): a replica keeps its identity if its machine proves the disk current, and etcd says whom a muster must hear.*

A muster hears every seat, so a minority of old disks cannot hide a commit. But it learns *who the seats are* from the same
disks. Take seats 1, 2 and 3. While 2 hears nothing, 3's seat goes to 4, and 1 and 4 commit. Then 1 gets an old disk, which is one
fault. If 3 has forgotten too, the three found the cell again, and nobody asks 4. Random seeds met this about once in thousands.

The first fix kept 3 from being erased until every voter knew. An AI model that had not written it then looked for other ways for 3 to
forget, since a node without a seat is in nobody's count of faults. There were three, and each lost commits in the simulator:

| how 3 forgets | why the muster went ahead | now |
|---|---|---|
| It is drained while 2 is away from etcd, and added again | The seat was wished back, so every layout named 1, 2 and 3 | A wish carries the membership that it was planned from, and some report must know one as new |
| Its disk is emptied | The same | The same |
| It gets an old disk | Layouts were heeded only if a seat was blank | The newest layout is always heeded |

We first meant to hold the drain back, which would have mended only the first row. Then we compared the wish with the end of the best log.
Seed 9000001140 broke that: a damaged log can have a new checkpoint and an old membership. It is compared with the memberships.

**The price.** A muster now also waits for a node that is only being given a replica. If that one is lost for good just then, it takes `recover`.

**What is left.** If 3 and 1 both get old disks, maps and all, 2 never had the new map, and none reaches etcd, nothing can tell. That is two old
disks of three. So 3 counts as faulty, and is not ready, until the cell has dismissed it.

## The simulator

The `restart` model then had three fixed seats, so it could show none of this. Seeds from 9,000,000,000 take these steps on purpose.

| runtime | seeds | lost commits, or had two leaders |
|---|--:|--:|
| with the first fix taken out (`--plant forget-moves`) | 300 | 61 |
| with the first fix | 300 | 3 |
| with the wish's membership, compared with the log's end | 1,500 | 8 |
| as it is | 4,000 | 0 |

## Players who outrun the mover

Two of those 4,000, seeds 9000002973 and 9000003554, failed a new check: that a drain ends within 100 seconds while the players play on.
We blamed the check, since these seeds allow only 8 and 2 keys in a batch, and let its limit begin anew whenever a slot moved. That left no real
bound, and 9000002973 had no verdict after eleven minutes. Another AI model then traced it. **The check had found a fault in the mover.**

Every caller's id is a new key, kept for good. Its crowd made 533 a second, and the mover took about 85. The slots that are left keep
filling, so each batch holds fewer of them, and the time grows exponentially with the ratio of the two rates. Only the rule that a batch
takes at least one slot makes it end.

| simulated seconds | 44 | 64 | 89 | 109 | 129 |
|---|--:|--:|--:|--:|--:|
| slots left in the retiring cell | 8,036 | 6,305 | 5,160 | 4,457 | 3,954 |
| keys in its cache | 9,157 | 10,743 | 12,473 | 13,164 | 13,748 |

Production settings were no protection. The leader rests for each key that it has in memory, and then moved only 2,048, so it slowed
as its memory filled, to a quarter of what `--move-rate` allows. Now a batch is at least a 32nd of the keys that were looked through.
We simulated the drain of one of two nodes, with an id on every task. The times include five seconds before the first slot moves.

| tasks a second | mover | `--move-rate` | simulated seconds |
|--:|---|--:|---|
| 9,000 | old | 4 MiB | 17 |
| 18,000 | old | 4 MiB | 50 |
| 36,000 | old | 4 MiB | stopped after 136, with 4,425 of 8,192 slots moved, and slowing |
| 36,000 | new | 4 MiB | 68 |
| 36,000 | new | 32 MiB | 25 |

The mover still keeps to `--move-rate`, so players can still outrun that. Raising it now helps.

Seed 9000002973 now meets the first limit, in two simulated seconds. For 9000003554 the check really was wrong: with a cache of 841 bytes its batches
stay at 2 keys, so it allows 20 keys a second while its players make 241. The limit is 100 seconds again, with that one excuse, which is measured:
more new keys than the seed's settings can move. The players then slow to half the mover's pace, and the drain has 100 seconds more.
A second AI model found our first excuse so wide that it covered the old mover too. It now holds only for a cell that is still retiring, and counts
the larger batches. With the old mover put back, 9000002973 fails again.
The other seed's drain ends after 133 seconds. Seeds 2,000,000,000 to 2,000,000,299 and 9,000,000,000 to 9,000,000,299 pass without the excuse.

**Why there was no verdict.** Each signature rewrites a diary that only grows, so a simulated second cost more and more. Then the judge of the
hooks searched the whole history for each signature, again and again. It now bisects, and the two seeds take 1 and 18 seconds of real time.
