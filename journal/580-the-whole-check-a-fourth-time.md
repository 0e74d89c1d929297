# The whole check from outside, a fourth time

An AI model that wrote none of the runtime ran it for the first time since [page 294](294-the-whole-check-a-third-time.md), and added this release's promises to it.

**No run lost a commit or gave a wrong answer,** but for the line that stages the open [memory-goes-back](bugs/memory-goes-back.md). It found one new bug, [which is fixed](bugs/helper-threads-reserve-large-stacks.md).
`chaos` met the open [waits-after-a-wipe](bugs/waits-after-a-wipe.md) in 2 of its first 21 rounds.

Up to 15 clusters shared eight cores of a machine whose load average was 30 to 370. So a run had a few hundred to a thousand tasks a second, and no time here says anything of speed.

## The runs

Every line that existed ran once, on one of the first two commits. 63c41a55 has the release's last changes to the runtime that this page knows of, and there was time for only a third of the lines on it.

| release build of | `SEED` | lines | passed | showed their open bug | failed | commits |
|---|--:|--:|--:|--:|--:|--:|
| 2786ff00 | 940000 | 140 | 134 | 0 | 6 | 5.2 million |
| 8f676bf4 | 941000 | 139 | 131 | 2 | 6 | 3.2 million |
| 63c41a55 | 942000 | 102 | 99 | 0 | 3 | 4.4 million |

| failed | how | cause |
|---|---|---|
| 941227 | After a glutton had been barred, nodes died up to five times, where two are promised | **The runtime's,** and new since 92b0118b. Fixed in 390dc3c0, and the line has passed twice since |
| 940031, 942058 | Cells waited for `recover`, which lost nothing | The open waits-after-a-wipe |
| 940107, 940229, 940230, 942107 | The audit took over 60 s | Late. It read lists all the while, and got through 71 to 99% of them. Both lines of `power_cuts` passed on 63c41a55. **`disks_while_growing` never passed,** so its 24,000 lists were never all judged |
| 940007 | A recording began after 4.1 s, where 4 are allowed | Late |
| 941070, 941078, 941152 | Too little was reached, or the world did not go on in 30 s | Late, at a load of 373, with some tens of commits a second even between faults. Each passed on 63c41a55 |
| 941080, 942081 | Some kind of token was never answered | Late or unlucky: in 942081 it was tried twice, each time at a fault. No token got a wrong answer |
| 941080 | A cut lacked tasks that were answered up to 90 ms before its time | [The new judge was wrong](#tests-that-changed) |
| 940152 | The stage crashed | [The check's](#tests-that-changed) |
| 941166 | None of eight deaths came while the voters were changing | The stage missed its aim |

## What is new in the check

| line | aims at | on 2786ff00 it reached |
|---|---|---|
| `warm_heirs` | A new leader's warm objects, after kills, pauses, splits, handovers, snapshots and power cuts | 5,952 warm objects in eight failovers of one run. One run had a debug build's assertions |
| `slow_lender` | Credits across failovers | 1,349 tasks that waited at home in one run |
| `sick_nodes` | Shunning, and a death beside the sick node | Both ailments were named rightly |
| `--chores market` | Indexes, live queries and sweeps | 702 searches, 1,236 values and 14 killed sweeps in one run. All nine planted anomalies were caught |
| `--backups cuts` | Following backups, through growth, drains and kills | Cuts were restored and played on |
| `turns`, `paper_trail` | `next-turn`, the token that reads, the operators' log, and that nobody compacts etcd | |
| `from_format_8`, by hand | Folders of 92b0118b, after a crash under load, also with one node behind | Two runs passed, and so did a restore of its backup |

The load tool of 92b0118b played on 2786ff00 through three kills, and its check passed on 60,097 tasks. None of the runs with 92b0118b was repeated on 63c41a55.
Followers' turns on the reader's and the log's threads are in every run. They were also read, and nothing was found. No line aims at a second founding.

Three runs by hand failed for the tester's mistakes. One gave 92b0118b today's form of `events`. The first of `turns` and `paper_trail` ran at a very low priority, and stalled. They passed at the usual one.
`backup --follow` ends with an error if no node answers at its start. The manual says only that it outlasts trouble.

## The verdicts

The ids are those of [the list](../testing/black-box/promises.md), which now has 169. *In part* means that its row names something that is not checked, or an open case that is not staged.
*On 63c41a55* means that at least one of the row's checks ran there, and not that all did.

| verdict | how many | promises |
|---|--:|---|
| held, on 63c41a55 | 52 | B5 B8 D2 D6 D7 D8 D10 D12 D17 T1 T2 T3 T4 T5 T7 T8 T9 T10 T16 T17 T22 T23 T27 T30 P5 P13 P16 P22 P23 P25 W1 W2 W4 W6 W7 W9 W13 W15 W16 O1 O3 O4 O5 O7 O8 O9 O11 O12 O15 O20 O27 S9 |
| held in part, on 63c41a55 | 43 | D1 D5 D11 D13 D18 D19 D20 D23 T6 T13 T15 T20 T21 T29 T31 P4 P7 P11 P12 P15 P19 P20 P26 P27 W5 W10 W14 W17 W18 W19 W21 W22 W23 W24 W27 O13 O24 O26 O28 S1 S7 S11 K1 |
| held, on 2786ff00 or 8f676bf4 | 21 | D9 D14 T11 T12 T14 T18 T19 T24 P2 P6 P8 P9 P21 W12 O2 O10 O18 O29 O30 S2 S3 |
| held in part, on those | 18 | D15 D16 T25 T26 P10 P17 P18 W3 W8 O6 O14 O22 S4 S5 S6 S8 K2 K4 |
| **broken** by the open memory-goes-back, death-and-reboot or waits-after-a-wipe, on those, and held otherwise | 12 | B1 B2 B3 B4 C1 C2 C3 C4 D3 D4 P1 P3 |
| not checked | 23 | B6 B7 B9 D21 D22 D24 T28 T32 P14 P24 P28 W11 W20 W25 W26 O16 O17 O19 O21 O23 O25 S10 K3 |

T21 was broken on 8f676bf4. O20 was missed once, by 0.1 s. Of the promises that had no check, D20, P22, O22, O27, S9 and K1 now have one, or were tried by hand or by `chaos`.

## `chaos`

These are debug builds, with 700 list tasks a second and 120 of Tidefall's players, which is under half of the default load. 47 rounds of a minute passed in all.

| commit | seed | flags | rounds passed | end |
|---|--:|---|--:|---|
| 2786ff00 | 5810001 | | 8 | passed |
| | 5810002 | `--reshape --pack-to-percent 10` | 2 | **waits-after-a-wipe** |
| | 5810003 | `--nodes 3 --cells-per-node 1` | 8 | passed |
| | 5810004 | `--reshape` | 1 | **waits-after-a-wipe** |
| 7c8290cd | 5810005 | round trips of 2 to 14 ms | 6 | passed |
| | 5810006 | `--pack-to-percent 10` | 7 | passed |
| | 5810007 | `--replicas 5` | 5 | passed |
| 63c41a55 | 5810008 | round trips of 2 to 14 ms, at a very low priority by mistake | 0 | **3,241 tasks were never answered** |
| | 5810008 | the same, at the usual priority | 5 | passed |
| | 5810009 | `--reshape --pack-to-percent 10` | 5 | passed |

In the two waits, etcd restarted while most nodes lost power and one had a bad disk. The guarantees say that a cell then waits, so `chaos` demands more than they do. It was left as it is, and its README says so.
The starved run's lists were judged and right, but took 456 s to finish. We put that down to its priority, and did not trace it further.

## The simulator

| commit | scenarios | new seeds |
|---|---|---|
| c62316d1 | 502 passed, and the 31 tests of seeds | 300 passed |
| 4f87c89f | 504 passed | 600 passed |
| 16ea7f8a | **2 failed:** a periodic timer made 375 loans, and 1,000 creations took 1,866 attempts | 600 passed |
| 59e8c909 | 504 passed | 400 passed |
| 63c41a55 | | 400 passed |

Taking commits out one by one showed the two to come from 9a1af2b2 and b88b4c53. f6b7a5ab and 0747a58e mended the runtime, and the tests stayed as they were.

## Tests that changed

Each was read by an AI model that had not written the change.

| test | verdict |
|---|---|
| The new judge of cuts | It took a cut's time for its beginning, which the manual left open. That time is its end. The lower bound is now looser by what a cut takes, and the upper one stricter. The failed record then has no such fault |
| `death_in_replacement` | It looked for a former voter among the names of present ones. As strict |
| The judge of watches | It leaves the keys of live queries, which no earlier line had, to their own judge. As strict: it drops only keys that begin with `@live:` |
| The simulator's sweeps, the scenes of calls, the model's transcripts of the stopwatch, and the gateway's bystanders | As strict |
| The test kit's sweeps and indexes | As strict: names are put in the sweep's new order, and more bad steps are refused |
| A lossy node keeps its leads beside full fellows | Narrower, as its rule became: the losses now come with a queue. A new test demands shunning without one |

## The manual

From the manual alone, a disk was replaced, a release was undone, the player who had gained gold was found, and a cut from before that was restored. Every command worked as it is written.
