# Runs of the fault tests, the fuzzers and the overload tool

All are from before 4caf4877. The methods are in [fault tests](../testing/chaos/README.md), [fuzzing](../testing/fuzz/README.md) and [overload](../docs/concepts/overload.md).

## Fault tests

**On one machine,** shared with builds that kept its load average between 45 and 160 on 32 cores. "Lists" counts committed
tasks, and "Tidefall" checked ones.

| seed | nodes, replicas | played | faults | lists | Tidefall | result |
|--:|---|--:|--:|--:|--:|---|
| 1 | 5, 3 | 30 s | 8 | 27,748 | 45,065 | passed |
| 2 | 5, 3 | 240 s | 94 | 82,827 | 361,186 | passed, after the test was corrected |
| 3 | 5, 5 | 240 s | 90 | 142,926 | 359,453 | passed |
| 4 | 3, 3 | 240 s | 97 | 151,161 | 359,252 | passed, after the test was corrected |
| 5 | 5, 3 | 420 s | 147 | 67,946 | 630,203 | passed |
| 6 | 4, 3, overloaded | 420 s | 152 | 52,692 | 1,260,182 | passed |
| 8 | 5, 3, disk faults only | 240 s | 45 | 49,570 | 361,223 | passed |
| 9 | 5, 5, not as root | 240 s | 87 | 34,359 | 360,720 | passed |

Seeds 2 and 4 first stopped making progress, because the test killed more nodes while one was gone for good. Only seeds 8 and 9 had
ambushes. [The journal](24-fault-tests.md) has both stories.

With `--reshape`, seeds 1 and 2 passed 180 s each under a lighter load: 97 faults, among which 4 nodes were added, 9 drained and 4 resized.
So did seeds 3 and 4, for 240 s each, the second with seven nodes and five replicas: 127 faults, 4 added, 11 drained and 7 resized.

**Long runs,** each on a virtual machine of its own. None gave a wrong answer. Four failed, each for a bug that has since been fixed.

| commit | seed | replicas | result |
|---|--:|--:|---|
| e785f01 | 7 | 3 | Failed in round 3, on a damaged file of the store. Fixed |
| 3b0b592 | 8 | 5 | Failed in round 19: snapshots kept starting over on slow disks. Fixed in af9c35b |
| 3b0b592 | 7 | 3 | 46 rounds passed. Round 47 failed, after an hour by the clock, 807 faults and 6.6 million commits: one replica did not catch up within 120 s |
| af9c35b | 8 | 5 | 22 rounds passed, past the earlier failure. We stopped it during round 23, the last |
| 470f9e8 | 7 | 3 | **Passed** 60 rounds, an hour of play: 1,201 faults, 1,771 snapshots and 8.1 million commits |
| 470f9e8 | 8 | 5 | **Passed** 60 rounds: 990 faults, 3,250 snapshots and 7.5 million commits |
| 22be76d | 21 | 3 | Passed 30 rounds: 655 faults |
| 22be76d | 22 | 5 | Passed 30 rounds: 583 faults |
| 94b89ac | 31 | 3 | Passed 20 rounds, with talkers: 418 faults |
| 94b89ac | 32 | 5 | **Failed** in round 8: a node took its sound store for damaged, and stopped. Fixed in 0d27c07 |
| 0d27c07 | 32 | 5 | Passed 8 rounds, including the one that had failed. We stopped it in round 9 of 20 |
| bcb48fd | 1201 | 3 | **Passed** 60 rounds, with the roll: 1,042 faults and 7.8 million commits |
| bcb48fd | 1202 | 3 | **Passed** 60 rounds with `--reshape`: 698 faults and 8.9 million commits |
| 978af4c | 1316 | 3 | Passed 30 rounds, with the shorter path: 554 faults |
| 978af4c | 1317 | 3 | Passed 30 rounds with `--reshape`: 405 faults |
| 978af4c | 1318 | 3 | Passed 30 rounds with advances: 575 faults |
| a573003 | 8103, and 8104 with `--reshape` | 3 | Passed 30 rounds each, side by side: 544 and 391 faults |
| 2289260 | 8105, and 8106 with `--reshape` | 3 | **Passed** 30 rounds each, side by side: 536 and 391 faults, and 7.9 million commits |
| e2e89d3 | 2101, and 2102 with `--reshape` | 3 | **Passed** 30 rounds each, side by side on a crowded machine: 492 and 390 faults, and 8.1 million commits |
| c1445e6 | 4101, and 4102 with `--reshape` | 3 | **Passed** 30 rounds each, side by side on a crowded machine: 498 and 367 faults, and 7.4 million commits |

The third was fixed in 470f9e8: see [the journal](44-catching-up.md). To repeat a run from before there were talkers, add `--talkers 0`, and from before there were watchers, `--watchers 0`.
The seeds above predate `mid-snapshot` and `second-failure`: they give the same order of faults only if `--faults` lists those that there were.

**On separate machines:** five virtual servers of 2 cores, three of them also running etcd, and one of 4 cores for the players. A
loss of power drops every write that was not synced. Both runs had clean and one-way partitions, packets that were delayed, lost and
reordered, throttled disks, and a clock that was set wrong by 30 s or more.

| replicas | settings | played | power lost | also | lists | Tidefall | result |
|--:|---|--:|---|---|--:|--:|---|
| 3 | cramped | 240 s | twice on one server, five times on all | a partial partition, a pause | 149,559 | 360,462 | passed |
| 5 | default | 200 s | once on two servers, four times on all | one came back with an empty disk | 146,158 | 299,956 | passed |

A later run, of 11a2f7b on three servers for 200 s, lost power four times on all and once on one, and had partitions and a pause. It passed, with 264,375 tasks
on lists and 300,691 of Tidefall, but was not judged for commits on the minority's side of a split.

**With bugs planted in the runtime.** In a scratch build, each of [the simulator's planted bugs](../testing/sim/README.md) of that time was switched on in
every node, for at most a minute of play under the faults that suit it.

| bug | what failed |
|---|---|
| `skip-recall` | Both checkers found a cycle |
| `reply-before-sync` | A cycle. On separate machines, after a loss of power: a resume went back behind answered tasks |
| `read-without-confirming` | A resume went back behind an answered task |
| `take-transfer-twice` | A node panicked |
| `vote-from-old-disk` | Nothing, at first. With ambushes, a node panicked |

## Fuzzing

Each target ran for 210 s after the last fix, on one core of a crowded machine. The runs of `websocket` and `frames` are
older than [the node's own framing, and skimming](40-cheap-refusals.md).

| target | executions | edges reached |
|---|--:|--:|
| `websocket` | 3,763,732 | 1,696 |
| `frames` | 1,910,628 | 3,171 |
| `gateway` | 101,966 | 13,668 |
| `client` | 1,157,518 | 3,036 |
| `arguments` | 2,038,982 | 25,009 |
| `objects` | 206,851 | 13,344 |
| `peer` | 1,907,824 | 2,598 |
| `packet` | 2,981,952 | 2,985 |
| `recovered` | 1,468,721 | 3,335 |
| `log` | 2,014,291 | 1,417 |
| `records` | 2,473,297 | 404 |
| `folder` | 10,736 | 8,173 |
| `map` | 1,619,650 | 3,986 |
| `settings` | 246,390 | 4,441 |
| `trace` | 2,047,008 | 2,070 |

That is 24 million executions, and no failure. `folder` opens a whole store each time, so it has had the fewest, and is the
likeliest to find more.

Findings, all fixed, and each now in `make test`:

| found by | what |
|---|---|
| `folder` | One changed byte in a log file's header made `raft-engine` allocate 19 PB. The node would have aborted at every start |
| `folder` | A changed count in a table made `fjall` allocate up to 200 GB before it looked at the checksum |
| `folder` | A damaged length in `fjall`'s journal made it reserve up to twice 4 GiB, which aborts a start where memory is not overcommitted |
| `recovered` | A membership with the id 0 made Raft panic at a start |
| reading, then `trace` | A compressed trace of 4 KB could hold a line of any length |
| reading, then `arguments` | Tidefall's `seed` divided by zero for a world with no accounts |

## Overload

The first second of each
phase is not counted. These are the ranges of three runs with `--seconds 5` on 32 cores, with the scenarios side by side and a
load average of 15 to 29. They predate the lanes and the growing pause. Times are in milliseconds.

| scenario | capacity, a second | commits at ten times: polite, rude | `busy`: median, 99th percentile | largest node | elections | a second later |
|---|--:|--:|--:|--:|--:|---|
| `hot`: handlers of 0.8 ms on one object | 1,214 to 1,236 | 98 to 100%, 97 to 100% | 6, 110 | 83 MiB | 0 | recovered |
| `spread`: the same over all cells | 7,251 to 7,277 | 100 to 101%, 99 to 100% | 22, 520 | 131 MiB | 0 | recovered |
| `slow`: handlers of 16 ms | 374 to 378 | 99 to 100%, 99 to 100% | 25, 307 | 98 MiB | 0 | recovered |

The times are those of the worst run. With fewer cores than cells, `spread` commits 80% under rude players, and its slowest 1% need more than a second to recover.

`neighbours` runs `spread` at half its capacity beside one bad client. The others commit 98 to 100% of what they send beside a flood, and 96 to 100% beside a client that never reads.

### Cheap tasks

`cheap` has empty handlers, all three nodes on one core, and the players on four others. Keep the nodes off the core that takes the disk's interrupts.
Every task must be answered, and 1.1 million refusals a second take over a third of that core. In three runs on a machine whose other work shared it,
polite players got 39 to 73% of the capacity, and **rude ones 25 to 71%**. One of those runs had not recovered after the rude phase. How much of that is the machine's doing is not known.

### Earlier runs

These are single
runs on only five cores, which the nodes shared with the players, before and after [refusals were made cheap](40-cheap-refusals.md):

| | commits: polite, rude | `busy` for the rude: median, 99th percentile | a second after the rude phase, commits take |
|---|--:|--:|--:|
| `hot`, before and after | 112%, 113% and 100%, 102% | 3, 104 and 6, 108 | 3, 6 and 3, 7 |
| `spread` | 97%, 90% and 92%, 80% | 67, 1,032 and 52, 999 | 6, **2,342** and 6, **3,670** |
| `slow` | 95%, 84% and 90%, 93% | 36, 407 and 35, 331 | 47, 196 and 29, 84 |

The rude phase of `spread` committed 3,800 and 3,781 a second: it is the capacity that was found higher. With fewer cores than
cells, its slowest 1% had not recovered in either run. An earlier run of `spread`, with the test suite running beside it, had three
elections at half load and lost 91 players. We have not found out why.

### What is still missed

`cheap` has empty handlers, and all three nodes on one core. These runs alternated, with `--seconds 5`, the players on four other
cores, and a load average of 8 to 10. Keep the nodes off the core that takes the disk's interrupts.

| | capacity, a second | commits at ten times: polite, rude | `busy`, median and 99th percentile: polite; rude | largest node | 1 to 4 s after the rude phase, commits take |
|---|--:|--:|--:|--:|--:|
| before | 102,387 | 130%, 72% | 1,310, 4,259; 2,375, 4,816 | 442 MiB | 5,996, 7,372 |
| before | 106,762 | 121%, 78% | 1,130, 4,014; 2,473, 4,718 | 444 MiB | 5,832, 7,208 |
| now | 124,066 | 104%, **59%** | 144, 376; 142, 284 | 485 MiB | 62, 114 |
| now | 120,480 | 118%, **67%** | 136, 385; 140, 270 | 488 MiB | 51, 118 |
| now | 121,751 | 92%, **65%** | 148, 405; 138, 278 | 469 MiB | 64, 167 |

It recovers within a second, `busy` takes about 140 ms, there was no election, and nobody was disconnected. But **rude players get
59 to 67%.** That is as many commits as before, 74,000 to 81,000 a second, of a capacity and under a load that are a sixth higher. Before,
most of the excess was left in the sockets. Now all of it is answered: 1.1 million refusals a second, which at about 0.3 µs each take
over a third of the core. At eight times, one run gave 81%. The machine's speed varies twofold, and the share with it: the last
versions before this one gave from 31% to 152%.

Those runs had parsers of our own, [which we then gave up](40-cheap-refusals.md#back-to-the-libraries). Three later runs, on a machine whose other work
shared the nodes' core, were **much worse**: polite players got 73, 67 and 39%, and rude ones 25, 34 and 71%. The second had not recovered after the rude phase.
We do not know how much of that is the machine's doing. The tool itself used to stall once its players had a backlog, [and without that the cluster recovered](111-suspicions.md#overload-that-lasts).

`neighbours` runs `spread` at half its capacity beside one bad client. In three runs the others committed 90 to 99% of what they
sent beside a flood, and 97 to 100% beside a client that never reads. The lowest figures are from a run in which the machine's host was busy.
On five cores, with cheap refusals, four runs gave 98 to 100% beside a flood, with a 99th percentile of 29 to 74 ms, and three runs
without them gave 100%, and 11 to 28 ms. The two worst were slow before the flood began, so we cannot tell whether this is a loss. In
those two the others got 96 and 98% beside the client that never reads, and it was still connected after 6 s, which is within its 10 s.
