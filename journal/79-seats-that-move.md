# A muster of seats that have moved

A muster hears every seat, so a minority of old disks cannot hide a commit. But it learns *who the seats are* from the same
disks. Take seats 1, 2 and 3. While 2 hears nothing, 3's seat goes to 4, and 1 and 4 commit. Then 1 gets an old disk, which is one
fault. If 3 has forgotten too, the three found the cell again, and nobody asks 4. Random seeds met this about once in thousands.

The first fix kept 3 from being erased until every voter knew. Somebody who had not written it then looked for other ways for 3 to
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

The `restart` model has three fixed seats, so it could show none of this. Seeds from 9,000,000,000 take these steps on purpose.

| runtime | seeds | lost commits, or had two leaders |
|---|--:|--:|
| with the first fix taken out (`--plant forget-moves`) | 300 | 61 |
| with the first fix | 300 | 3 |
| with the wish's membership, compared with the log's end | 1,500 | 8 |
| as it is | 4,000 | 0 |

Two of those 4,000, seeds 9000002973 and 9000003554, failed a new check: that a drain ends within 100 seconds while the players play on. Neither
had stalled. A cell hands over about ten batches a second, these seeds allow 8 and 2 keys in a batch, and their crowds make new keys all the
time. The check was wrong to ignore the size of the data. It now demands that the drain ends, and never goes for 100 seconds without moving a slot.
Seed 9000003554 then passes, after 164 simulated seconds. We stopped 9000002973 after eleven minutes of real time, without a verdict.
