# What the fixes since fc20509 cost

A review of fc20509 found 59 bugs, and fixing them found more. Where safety and anything else conflicted, we chose safety. Each [bug's page](bugs) has its own
costs, and this sums them up.

## Speed

    bench/play.sh 3 --scenario peak --players 10000 --warm-up 10 --seconds 20 --patience 3

Three nodes and the players shared one 32-core machine that ran nothing else. The two builds took turns, three times each.

| | fc20509 | 5c923a3 |
|---|---|---|
| tasks a second, of 50,000 offered | all | all |
| CPU for each task, µs | 207, 197, 198 | 213, 218, 221 |
| median, ms | 6.6, 6.3, 6.3 | 6.8, 7.1, 7.3 |
| slowest 1%, ms | 22.7, 14.8, 14.5 | 20.3, 21.4, 22.9 |
| log for each task, bytes | 1,897, 1,866, 1,860 | 1,889, 1,888, 1,889 |

So a task costs about a tenth more CPU. We did not profile it. The likeliest causes are that [every write is read back](bugs/too-deep.md), and that
[the allocator is wrapped](bugs/runaway-holds-allocator.md). Every run was within the tick, and passed its check and its audit. 5c923a3 has the fixes of the review's
bugs, but not most of those that were found by attacking them. The highest rate that a cluster holds was not measured again.

The same was done again for 68a0bd0, which has nearly all the fixes. Both builds were slower that day.

| | fc20509 | 68a0bd0 |
|---|---|---|
| tasks a second, of 50,000 offered | all | all |
| CPU for each task, µs | 265, 252, 247 | 276, 270, 265 |
| median, ms | 9.4, 8.2, 8.2 | 9.9, 11.0, 10.2 |
| slowest 1%, ms | 35.0, 24.3, 25.8 | 39.3, 41.4, 40.5 |
| log for each task, bytes | 1,872, 1,874, 1,858 | 1,914, 1,901, 1,857 |
| within the tick | 3 of 3 | **0 of 3** |

So a task cost 7% more CPU, and the slowest 1% took about half as long again. **At that rate the fixed build missed the tick, where fc20509 kept it.** Every run passed its check and its audit.

And again for c1445e6.

| | fc20509 | c1445e6 |
|---|---|---|
| tasks a second, of 50,000 offered | all | all |
| CPU for each task, µs | 195, 187, 180 | 210, 214, 213 |
| median, ms | 6.4, 6.0, 5.8 | 6.4, 6.5, 6.5 |
| slowest 1%, ms | 21.5, 13.9, 12.8 | 16.6, 17.9, 17.2 |
| log for each task, bytes | 1,868, 1,871, 1,888 | 1,889, 1,891, 1,896 |
| within the tick | 3 of 3 | 3 of 3 |

So a task cost 14% more CPU, and the slowest 1% took about a quarter longer, by the medians. Every run passed its check and its audit.

And for 2fa1639.

| | fc20509 | 2fa1639 |
|---|---|---|
| tasks a second, of 50,000 offered | all | all |
| CPU for each task, µs | 194, 204, 190 | 239, 227, 227 |
| median, ms | 6.3, 6.3, 6.1 | 7.4, 7.1, 7.3 |
| slowest 1%, ms | 20.3, 15.0, 14.6 | 25.5, 21.2, 24.2 |
| log for each task, bytes | 1,883, 1,876, 1,864 | 1,879, 1,868, 1,863 |
| within the tick | 3 of 3 | 3 of 3 |

So a task cost 17% more CPU, and the slowest 1% took 24 ms against 15, by the medians. Every run passed its check and its audit.

And last for 7baf042, which has all the fixes.

| | fc20509 | 7baf042 |
|---|---|---|
| tasks a second, of 50,000 offered | all | all |
| CPU for each task, µs | 193, 198, 189 | 222, 219, 218 |
| median, ms | 6.2, 6.2, 6.1 | 7.0, 6.8, 6.7 |
| slowest 1%, ms | 14.4, 14.4, 14.0 | 19.7, 20.7, 19.4 |
| log for each task, bytes | 1,866, 1,899, 1,887 | 1,892, 1,862, 1,872 |
| within the tick | 3 of 3 | 3 of 3 |

**So in the end a task costs 13% more CPU,** and the slowest 1% take 20 ms against 14, by the medians. Every run passed its check and its audit. No speed work was done after 2fa1639, so take the difference from it for noise.

Measured once each, on a crowded machine:

- The store writes about 1.5 times the bytes, since [large values stay in its tables](bugs/garbage-never-collected.md). To delete an object, or move it away, [writes half of its size](bugs/garbage-never-collected.md#deletions-weighed-nothing). Short-lived objects with rising names [write a quarter to a half more](bugs/stranded-deletions.md#what-it-cost) on top of that. To [close a gap between levels](bugs/empty-level-panics.md#what-it-cost) writes one more manifest. The store also [scrubs](bugs/rot-goes-unnoticed.md) at up to 8 MiB a second.
- Each update of a feed is [about two bytes longer](bugs/numbers-given-twice.md).
- A node [hashes a key's text](bugs/colliding-names.md) at each lookup, and not once. That was not timed.
- A `create` of a name that is not at hand [ends the attempt](bugs/zombie-create.md). A thousand of them take 6.6 s in a debug build, against 15 ms, unless they are prefetched.
- A task that reads much that is not decoded yet [starts again for each 4 MiB](bugs/cold-reads-run-away.md). One whose needs keep changing [makes one more attempt](bugs/unsettled-too-late.md). Neither was timed.
- A large object with added, renamed or unknown fields inside a tagged enum takes [about twice as long to read](bugs/renamed-out-of-sight.md), and 10 to 20% more since the items of sets are matched up.

## Availability

- After etcd has lost its data, [a muster waits for dead nodes too](bugs/wiped-etcd-old-roll.md), until a leader has struck them off again.
- After etcd has lost its data, a node that had been struck off [cannot take a dead one's place](bugs/forgotten-muster.md#what-it-cost): the cell waits for the dead node, or for `recover`.
- If etcd has lost its data, one voter's disk is empty, and another voter has rebooted or [is off the roll](bugs/first-machine-taken-for-proof.md#what-it-cost), the cell [waits for `recover`](bugs/moved-seat-forgotten.md). By reading, so it does if that other has lost its identity in a muster that was cut short. One power cut that destroys a machine with both etcd and a node does that. So does one that costs only etcd's data, if a voter is off the roll and a newcomer is still blank, or if the cell has not grown again since an earlier `recover`, or [lacks a voter and has no learner](bugs/stranger-stands-in.md#what-it-cost). A strike that was [only proposed](bugs/waits-after-a-wipe.md) counts too, so a leader now proposes none until a majority answers it. `recover` then wants every silent node of the map named in `--lost`.
- If a second node of three dies while the first is being replaced, [the newcomer no longer stands in](bugs/stand-ins-forgotten.md) before the first has lost its vote.
- Two replicas whose [logs have forked](bugs/resumed-leader-forks-its-log.md) wait for an operator, unless one of them made the fork. Each replica hashes each entry once, and a message has a mark of about 13 bytes, or up to three.
- A new connection between nodes [waits for a read from etcd](bugs/memory-goes-back.md): 250 ms if etcd is silent, at most once in 10 s. So if it is cut before its first receipt, the search for a relay begins 300 ms later.
- Two `recover`s of one cell that share neither etcd nor a machine [both stop](bugs/same-era-twice.md) when they meet, until an operator chooses. The nodes of a recovered cell send each other a few bytes in every election timeout.
- A survivor that `recover` holds [stays out](bugs/survivor-forgets-release.md) of its cell when the lost majority returns, until its folder is moved away.
- A returning node is enrolled only [once its store is open](bugs/death-and-reboot.md). The map has a lineage for each replica, and a reboot makes one more edition of a roll.
- That fix [can lose a commit](bugs/death-and-reboot.md#what-it-cost) where the cell used to wait, if a process is resumed from a snapshot within seconds.
- A muster that a stand-in calls takes [up to 75 ms and one sync longer](bugs/late-hello-ends-a-stand-in.md#what-it-cost). The outcome of one that does without a node [is repeated](bugs/found-comes-late.md#what-it-cost) until the cell has a leader. A replica with the best log [may need one more copy](bugs/late-found-bars-a-second-muster.md#what-it-cost).
- With one node of three dead and a second one's disk lost, the cell [waits](bugs/etcd-goes-back-unnoticed.md) if the third has restarted or lost touch with etcd too.
- [A drain ends](bugs/released-on-an-old-map.md) only while every cell has a leader, which has confirmed its roll.
- A newcomer gets [its first vote](bugs/two-empty-disks.md) only while etcd is up. If a muster gives it one, nothing commits with its help until etcd has heard that it has data.
- A replica that is cut off from etcd [helps to commit nothing after a muster](bugs/holder-by-an-old-map.md#what-it-cost), unless it came as a voter with the best log. A leader whose map is older than its log, or than the last `recover`, promotes nobody. Both now [ask the other replicas](bugs/waits-for-a-map.md), twelve times in an election timeout, and wait only if none has a later map. That stall is an open bug.
- A leader's report to etcd has [a new field](bugs/refused-again-after-recover.md#a-second-case). With the questions about holders, that raised the wire to 9.
- While a recovered cell grows again, [its tasks wait at each change of voters, and a muster leaves it depending on one node](bugs/empty-disks-while-regrowing.md#what-it-cost) for one more commit. Disks that were given up are missed again in two more cases.
- An etcd that was brought back with `snapshot restore` is [taken for a wiped one](bugs/etcd-goes-back-unnoticed.md#fix-for-etcds-own-snapshots), once, even if that was before this build. Each contact with etcd takes one more call.
- A node that `recover` [had never heard of](bugs/unasked-node-erased.md) stops when it returns, and needs an operator. So does any replica that the last `recover` did not name in `--lost`, unless the survivors had all its commits.
- After etcd has lost its data, a learner gets its vote only [a round trip after the doubt has ended](bugs/erased-holder-taken-for-a-lost-disk.md#what-it-cost).
- A node whose map cannot be joined with etcd's [stops](bugs/forked-map.md), and needs an operator. So does a lone node with [a damaged log](bugs/damage-cuts-the-log.md).
- A node that is damaged again before it has caught up [keeps every damaged copy](bugs/second-damage-deletes-the-first.md), which may fill its disk.
- A leader that is [far ahead of its disk](bugs/leader-outruns-its-disk.md) takes no work, and a node whose disk [hangs](bugs/hung-disk-keeps-the-lead.md) for two minutes stops.
- A follower that is [96 MiB ahead of its log](bugs/follower-outruns-its-log.md) takes no entries until that write is done.
- A newcomer at a node that is out of files [may hold up the door](bugs/strangers-keep-players-out.md) for 2.5 s, until strangers are closed.
- A timer or a hook that the runtime refuses [waits](bugs/hooks-used-up.md), and a waiting hook holds up its player's resume or logout.
- A failover that takes over 1.2 s, or at worst half a second, [has tasks rejected](bugs/not-rejected-at-once.md) that would have waited. At each word of a lost cell, every leader also probes the living cells around the dead nodes once, so one of those that stalls for half a second may have tasks rejected too. With round trips over 0.1 s, a crash costs about twenty times the probes.
- A node that leads over eight cells gives each [a smaller window](bugs/feed-storm.md) for its watchers.
- One that leads over 16 [may queue 1 MiB more](bugs/feed-storm.md#with-hundreds-of-cells) for each, on each link, and other mail waits behind that.
- Large idle objects [drift home more slowly](bugs/drift-storm.md). A lookup in the books' [large tables](bugs/slot-stalls-its-leader.md#tables-in-pieces) takes about half as long again.
- After an election in any cell, `stuck` [may fail, and `cancel --task` wait,](bugs/stuck-list-forgotten.md#after-an-election) for up to 35 s.
- A watch [shows nothing](bugs/stuck-asks.md) while its right cannot be confirmed.
- A node whose disk was [often behind](bugs/slow-disk-keeps-the-lead.md) gets its leads back 20 s after that has ended. A slot that is handed over [in pieces](bugs/slot-stalls-its-leader.md) has two records for each key at its old home.
- A lead [does not go back to its place](bugs/handover-restarts-snapshot.md) while a snapshot is pulled from it.
- A leader [keeps the books that it has offered](bugs/offer-goes-stale.md) in memory, even if nobody pulls them.
- A node is [not ready](bugs/ready-too-early.md) while it takes on a replica, so a load balancer must not go by `/readyz`.
- A node that returns from off the roll, or a spare in its place, [gets its vote](bugs/death-and-reboot.md#what-it-cost) about 0.4 s later. So may a newcomer [in any move](bugs/spare-votes-too-soon.md#what-it-cost), and a second death in that time can stop a cell that used to go on.
- `--advances` [has no effect](bugs/advance-of-an-old-value.md#what-it-cost). It took the median `bid` from 26 ms to 20 in one short run, and gained less than the noise in later ones. While builds are mixed, loans from an old leader that has it on are often made twice.
- After a build with advances, [a hail and its answer](bugs/hail-comes-late.md) are sent again every 150 ms until they get through.
- Logs that have [forked across terms](bugs/fork-across-terms.md) now wait for an operator too, where the later term used to win. Each entry is a byte or two longer, and a hello has one more mark. `recover` fails while two survivors report a fork with each other.
- A replica whose commits cannot be shown to be its cell's is [copied before it is replaced](bugs/snapshot-without-proof.md#what-it-cost). It catches up later by the time that takes, and the copy takes room until an operator deletes it. That is usual for a disk that is an old copy.
- A dismissed replica that [cannot be shown to be part of its cell's past](bugs/erased-without-proof.md) keeps its disk space, until it gets a seat again or its folder is emptied. After two later runs of `recover` on that cell it takes no seat until an operator has emptied its folder, and the cell's musters wait for that: [an open bug](bugs/kept-replica-blocks-a-seat.md). A checkpoint has [a mark for each election](bugs/marks-pushed-out.md). One that follows a restart [may have more](bugs/marks-dropped-after-a-restart.md), and those of a cell of one replica grow by 0.2 to 0.8 MB.
- A node that `recover` has given up [is erased only once it reaches etcd](bugs/recover-erases-by-position.md). An old disk that was not named needs an operator unless the cell still has the mark of its last entry. Survivors [must all hear each other](bugs/recover-chooses-after-restarts.md).
- A replica with the last copy of [a forked log](bugs/resumed-leader-forks-its-log.md) is not erased when it loses its seat. Each entry is a few bytes longer, and a replica keeps up to 1.5 MB of marks for absent voters and those whose seats have moved, which also go into each checkpoint and snapshot, with the leader of each of their terms. A resumed leader that has been restarted waits for an operator if no other replica can name it.
- `recover`, and its preview, have [each leader commit an empty note](bugs/recover-misses-a-leader.md#what-it-cost). They wait for one that cannot, and fail if it neither commits nor steps down.
- A plan is [made on another thread](bugs/planner-loses-its-lease.md#what-it-cost), from one more copy of the map. A leader [reads through its alarms](bugs/pause-outlasts-a-clock.md#what-it-cost) once a second. Neither was timed.

## Compatibility

- The format is 6 and the wire 9. There is no rolling upgrade from fc20509: its folders are refused untouched, and [its backups are restored](../docs/operate/upgrading.md#from-format-5-or-4).
  Nor is there one from 06d371e, whose wire is 7, or from 8199f8d, [whose wire is 8](bugs/refused-again-after-recover.md#a-second-case). Their folders are read after [a full stop](../docs/operate/upgrading.md#from-01-format-6).
- A node's first record in etcd is [a few bytes longer](bugs/refused-for-a-past-build.md#what-it-cost). After a full stop, nodes of 06d371e must be started one after another.
- A game's own table of `Ref`s has [no protection from names that collide](bugs/salted-references.md#what-it-cost), as before.
- `node` [founds a world](bugs/second-world.md) only by `found` or with `--initial-nodes`.
- Each packet between nodes has up to 13 more bytes for each cell that it names, and the map [remembers every birth](bugs/forked-map.md), at about 20 bytes for each cell that there has ever been, or 10 when it is packed. So a world [may bear 60,000 cells](bugs/map-outgrows-etcd.md) in its life.
- Busy nodes write to etcd all the time, so it [must be compacted](bugs/milestones-fill-etcd.md). Above 256 MiB the planner does that itself, for etcd's other users too.
- `record` [names each pause of a node](bugs/resumed-recording.md) of over 0.2 s, and cannot record the nodes of earlier builds.
- Older clients still work. One that [does not number its resumes](bugs/late-resume.md) gets a `busy` or two after each, and may, rarely, have to connect twice.
- It has to do so more often, since a resume is [announced only once it has committed](bugs/heard-too-much.md#what-it-cost): up to a third of the time if it goes straight on to another node.
  A node that loses etcd while a cell is being founded refuses that cell's such clients until it has a newer map.
- For a minute after a change of leader, `stuck` [asks twice, and doubts more](bugs/stuck-list-forgotten.md#what-it-cost). That of an earlier build then says that there may be more, and always does while a cell has alarms on sheets.
- Each resume is [announced to every node](bugs/late-resume.md), and carries up to 16 bytes for each cell. A node that starts or wakes calls all the others, and answers no new player until one has answered, for up to a second.
- A session's [unacknowledged answers](bugs/fat-session.md) count against its player's rate.
- So do [large answers](bugs/free-bytes.md), and many copies of a task may share one. By default a player is read at 2 MB a second, and is sent as much of watched values, and as much of messages.
- New limits: [8,192 values](bugs/costly-arguments.md) in a task's arguments, whose size also counts against the rate, [1,000 levels](bugs/too-deep.md) in an object, and
  [100,000 distant timers](bugs/dead-alarms.md) that an account may cancel in a day.
- A timer's arguments are [written and read as strictly as an object](bugs/timer-misreads-arguments.md), at the price of one more encoding and decoding when it is set.
- An older build [refuses](bugs/skipped-looks-renamed.md) some objects that it used to read, where it cannot tell an added field from a renamed one. So does any build for an unknown field in [most flattened structs](bugs/renamed-out-of-sight.md), or one that [may belong to an earlier untagged variant](bugs/untagged-falls-through.md#what-it-cost). An alias in untagged variants that only a value tells apart is good for about 4,000 different items in one object.
- An object that is not cached yet is [decoded twice](bugs/two-panics-in-drop.md#what-it-cost), unless it has nothing to drop. So a task that reads many starts again for each 2 MiB of them.
- A tagged, untagged or flattened part whose values are converted as they are read takes [about 0.4 ms a KB](bugs/loss-offset-by-a-gain.md#attempts-to-break-it) in a debug build, until it is written again. A large `HashSet` of different variants takes [twice as long](bugs/comparison-runs-away.md#what-it-cost).
- A value with an integer beyond 2^24 in an untagged enum, or as the name of a `Ref`, is [encoded once more](bugs/narrowed-float.md#what-it-cost) at each read and write. It is decoded once more too if it also has that number's rounding, and does not come back as it is stored. To read 160 KB of that kind took 64 ms in a debug build, against 13.
  A large integer that an earlier float variant would round is now `bad_value` when it is written, and `wrong_type` if it is stored already, until the variants change places.
- In a collection that refuses to be read in part, and whose values change as they are read, [each item may be read twice more](bugs/loss-offset-by-a-gain.md#what-it-cost) for each field that only some variants have. In [two rare shapes](bugs/comparison-runs-away.md#what-is-left) the whole is read for each item, which can be a runaway.
  Such a collection is [frozen in doubt](bugs/loss-offset-by-a-gain.md#what-is-left) if an item ignores a field that it writes, which can stop changes to a build's own object until it has a new version. To look for items that the game adds takes up to 17 more reads for each such field.
- An older build refuses a field that was added to a struct which is [made from JSON](bugs/untagged-falls-through.md#attempts-to-break-it).
- Errors in a node [carry no backtraces](bugs/runaway-holds-backtrace.md), even with `RUST_BACKTRACE=1`. With that, a game that makes an `anyhow` error before it starts its node is refused until `RUST_LIB_BACKTRACE=0` is set too.
- A game with an allocator of its own [must wrap it](bugs/runaway-holds-allocator.md), or its nodes do not start.
