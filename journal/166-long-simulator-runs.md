# Long runs of the simulator, and names for its seeds

## Named modes

A seed was one number, and twenty ranges of it chose the features. The ranges had grown by accident, and two were repeats: 6034644965 and 106034644965
were reported as two failures and were one run. The seeds with stand-ins also repeated every 125 million. So a count of "new seeds" could not be trusted,
and a sweep over all features needed a script that knew the ranges.

| option | why not |
|---|---|
| A mode, and any 64-bit number for the dice | Modes that build on another derive its seed by arithmetic on their own. The 165 seeds that once failed would have become other runs |
| A table of names for the ranges, and the drawing left as it was | The comparisons with billions would have stayed in fourteen files |
| **A mode, extras and a number, which one file turns into the old number** | Chosen. The drawing asks only for the mode and the extras |

To check it, the drawn setup of 40,165 old numbers, the failed ones among them, was compared before and after. None differed.

## The sweeps up to 4caf4877


| commit | seeds | failed |
|---|---|---|
| e785f01 | 0 to 101,999 | 2, both since fixed |
| f3dcbcb | 0 to 101,999 | none |
| af9c35b | 0 to 99,999 | none |
| 94b89ac | 40,000 from 0, and 12,000 from each of 250, 500, 750, 1,000 and 1,750 million | 2, both since fixed |
| 39687f2 | the same | none |
| bcb48fd | 8,400 from each of twelve stretches: 100,800 | 21, all since fixed |
| two later commits | 100,800 new ones each | 8 and 6, all since fixed |
| b0725e0 | 100,800 new ones | 4, of which 2 are fixed |
| f3f7958 | 100,800 new ones, and 16,800 with advances | 2, of which 1 is fixed. None with advances |
| b120598 | 25,200 new ones | 1 |
| three later commits | about 125,000 new ones | 5, all since passing |
| 2289260 | 100,800, half of them new | none |
| 281e38f | 16,800 with advances, and 2,000 with late listings | 1, since fixed |
| e95828b | the same 100,800 as 2289260, and the same 16,800 with advances | none |
| 10db7bc, 40f5a18 and dfde06c | 24,060 new ones in all, from every kind of stretch | none |
| 1bdac77 | 35,400 new ones, from stretches drawn at random, as in the rows below | none |
| ef71067 | 21,450 new ones | 2: [a watch was starved](bugs/watch-starved-by-renewals.md), since fixed, and the check for forks was wrong |
| 579e399 | 11,625 new ones | none |
| e2e89d3 | 12,000 new ones | 1, which **lost commits**: [moved-seat-forgotten](bugs/moved-seat-forgotten.md), since fixed |
| 5eb8b41 | 12,250 new ones | 1: [a node was released too early](bugs/released-on-an-old-map.md), since fixed |
| 2b69865 | 5,000 new ones with rollbacks | none |
| 06d371e | 19,375 new ones | 3, all since fixed |
| b9c4085 | 16,125 new ones | 1: [a cell waited for data that it had erased](bugs/erased-holder-taken-for-a-lost-disk.md), since fixed |
| 8ed5c8f | 16,350 new ones | none |
| 413fce4 | 11,000 new ones | 1, **never examined**: its log was lost with the machine, and the seed with it |
| 9fe1d70 | 7,200 new ones | none |
| 12a77ae | 25,825 new ones, most with rollbacks | 13: [late-answer-bars-a-stand-in](bugs/late-answer-bars-a-stand-in.md) and [hail-comes-late](bugs/hail-comes-late.md), since fixed, and 11 in which the judge was wrong |
| 466c050 | 18,350 new ones | none |
| 3123fd4 | 18,700 new ones | 1: [advance-numbered-twice](bugs/advance-numbered-twice.md), since fixed |
| 7c4b67b | 7,700 new ones | none |
| 229dc44 | 11,650 new ones | 1, in which the judge was wrong |
| adcd182 | 11,675 new ones | none |
| c1445e6 | 52,450 new ones | 2: [waits-after-a-wipe](bugs/waits-after-a-wipe.md), which is open |
| 848d000 | at least 24,125 new ones, before the run was interrupted | 4. In two the judge was wrong. One is [death-and-reboot](bugs/death-and-reboot.md), and one **corrupted an object**: [advance-of-an-old-value](bugs/advance-of-an-old-value.md). The first is open |
| f949505 | 32,000 new ones | 2: waits-after-a-wipe and advance-numbered-twice, by their messages |
| f949505 and b4e5069, in one log | 53,575 new ones | 7. [backup-falls-behind](bugs/backup-falls-behind.md) and [tasks-starved-by-watches](bugs/tasks-starved-by-watches.md) are fixed, and in one the simulator was wrong. One **corrupted an object**, as above. One is waits-after-a-wipe, and one death-and-reboot. The last, 791651314814, is [spare-votes-too-soon](bugs/spare-votes-too-soon.md), since fixed |
| 517444c | 100,675 new ones | 6, and no wrong answer. By their messages, four are waits-after-a-wipe (713174907296, 704472187241, 744962515473, 702876082078). One was traced to death-and-reboot (791536277323). The sixth is [backup-sees-only-newborns](bugs/backup-sees-only-newborns.md), since fixed |
| e61b30f and 62336cb, with builds between | 29,825 new ones | 10, and no wrong answer. In seven [the simulator](bugs/simulated-disk-keeps-its-tenant.md) or its judge was wrong. One is [offer-goes-stale](bugs/offer-goes-stale.md), since fixed, and two are death-and-reboot |
| 644d7d6 | 77,125 new ones | 4, and no wrong answer. One is [marks-dropped-after-a-restart](bugs/marks-dropped-after-a-restart.md), since fixed. Two are [kept-replica-blocks-a-seat](bugs/kept-replica-blocks-a-seat.md), and one is death-and-reboot |
| 7a4b93d | 65,950 new ones | 2, and no wrong answer. Both are stalls. 8272611444 was traced to [kept-replica-blocks-a-seat](bugs/kept-replica-blocks-a-seat.md), and 791932808461 to [late-hello-ends-a-stand-in](bugs/late-hello-ends-a-stand-in.md), since fixed |
| the fixes of [late foundings](bugs/found-comes-late.md), before and after [the last](bugs/late-found-bars-a-second-muster.md) | 3,000 and 2,500 new ones with stand-ins. After it, 800 with resumed processes | none |
| two builds on the way to the next | 17,750 and 21,950 new ones | none |
| 7baf042, which has all the fixes | 100,725 new ones | 1, and no stall. In 790098460070 a recording lacked a task that a node had forgotten, which is [resumed-recording](bugs/resumed-recording.md). The check excuses that open bug, and failed to by [a mistake of its own](bugs.md#tests-that-were-replaced), since mended |
| bc59e93, with packing, the new store and [maps that are believed for one term](140-a-map-is-believed-for-one-term.md) | 23,000 new ones | 6, and no wrong answer. In `reshaping-backups+moves+watchers/73250633` **a watch never got its first state,** though every cell had a leader and went on logging. That is [watch-starved-by-others](bugs/watch-starved-by-others.md), since fixed. Five are stalls on a doubted roll, after an election in etcd, a bad disk and a reboot: [waits-after-a-wipe](bugs/waits-after-a-wipe.md), by their messages. The simulator's operator [did not run `recover`](bugs/operator-never-comes.md) in them, which is since fixed. They are `backups+packed/110390611`, `backups+moves+talk+watchers/145731685`, `reshaping-backups+moves+talk/79699457`, `channel-sweeps+moves+talk+watchers/35107844` and `rash-logouts/11624473199` |
| 8225ce45, cd5f0e3a and af9effb1, with [idle cells that quiesce](230-idle-cells.md) | 2,431 new ones | none |
| 863fbd36 | 2,007 new ones | 1: [move-to-itself](bugs/move-to-itself.md), since fixed |
| ad20665f | about 17,400 new ones | 1: **[a torn backup](bugs/backup-from-a-filled-store.md),** since fixed |
| aac4964a | about 6,700 new ones | 1, a stall. In `resumed-process+moves+talk+packed/9187529` a process went back with its memory, two logs forked, and one replica waited for an operator while its cell went on. It was [traced and fixed](bugs/heartbeat-commits-a-stale-tail.md) later |
| 9bb33376, the last change to what the simulator runs | over 22,500 new ones | none |

Several of the seeds that are put down to death-and-reboot had causes that have since been cured: [found-comes-late](bugs/found-comes-late.md) and late-hello-ends-a-stand-in.

Since bcb48fd, no run is known to have given a wrong answer but for those in bold. Most sweeps of new seeds have found a few that fail for want of progress, and stalls are still open, so the next may. Two were once ended by narrowing a promise. Both have since been cured: [one](bugs/muster-takes-an-absent-vote.md), and [the other](bugs/two-voters.md).
