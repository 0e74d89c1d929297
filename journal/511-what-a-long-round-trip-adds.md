# What a long round trip adds

## The problem

On rented servers the share of tasks that wait [rose from 18% to between 27 and 49%](451-forty-servers.md) with the round trip, and the p99 was seconds while the leaders were half idle.

All figures here are of `cells --waits --counted --shrunk`, one run each. [A patch](511-trials.patch), for 78c51769, has the counts by cause and every design that lost.

## The extra waits are for one's own sector

Twelve cells and 6,000 players, settled. The longer round trip has 15 pauses a second too.

| share of all tasks, by what they lacked first | 2 ms | 15 ms |
|---|--:|--:|
| another cell's object | 15.0% | 14.6% |
| **a sector of their own cell, which was lent** | 1.3% | **7.9%** |
| their session, which was away with an earlier task | 0.7% | 2.6% |
| another object of their own cell, which was lent | 0.3% | 1.4% |
| loans, for each task | 0.334 | 0.329 |
| bytes between nodes, for each task | 1,946 | 1,905 |

Remote reads and the rarest causes are left out. **Nothing crosses more.** Objects are away for longer, and their neighbours wait for them. We had guessed that late tasks find their neighbours gone, and that was wrong.

A change of sector writes two, so one is lent, for two commits and two hops. At a round trip of 25 ms that took 116 ms, and 15% of all tasks waited for it. A sector of middling size is lent about 4.5 times a second, so it would be away all the time at about 45 ms.
**No rule of placement can shorten that.** Only [quicker commits](501-long-round-trips.md) and hops can.

## One write stopped every bid

Twenty cells and 12,000 players, at 25 ms with pauses. Threads are a quarter busy. The p99 is 480 ms until a lot is settled, and then [every bid stalls](bugs/one-write-stalls-all-readers.md).
The table has the three seconds after that. All rows take lighter objects along, as below. X is a task that had no answer half a second after the end.

| design | p99 of all, ms | of `bid` | median of `retune` |
|---|--:|--:|--:|
| The oldest reader gets a loan, as before | 1,170 | X | 365 |
| All older readers get copies at once, and the writer yields for two commits | 1,153 | X | 1,225 |
| It yields for longer each time | 824 | X | 1,036 |
| It yields only to a want that has been repeated | 854 | 1,583 | 365 |
| A first want counts as young, and nobody yields | 742 | 1,079 | 314 |
| **Readers give way until their third repeat, in the owner's cell too** | **715** | 1,091 | 273 |

Yielding lost because a task's age is from its birth, and some are late by a second. Each round of copies gave another of those the time to turn up, and the writer began again.

Bids still stop for 400 ms here. The `settle` holds `house` while it finds three more objects, one at a time. It would be better to find them by a copy, and to call in the others' last. That was not built.

Two scenarios then failed, and the rules were narrowed. A new object with two reads had passed for popular, so it takes 16 now. The tables are from before that.
In that scenario, one task creates a thousand objects. The rule had only changed how its world began, yet one seed then took 1,866 attempts for the usual 1,002. We did not find out why.

## Taking the lighter object along

A task that travelled took along only what had under a quarter of the weight that drew it. So a change of sector left the old one behind, and asked for it from the other cell, or went back to it.

| | before | after |
|---|--:|--:|
| the twenty cells: tasks that travelled again | 1.5% | 0.5% |
| their loans, for each task | 0.397 | 0.370 |
| `celebrities`, with 3,000 players on six cells at 2 ms: p99, ms | 181 | 69 |
| `untidy`, likewise | 100 | 78 |
| `roaming`, with both changes of this page | 81 | 53 |

`decrees`, `plunder`, `fickle`, `bursts`, `friends`, `auction` and `boss` changed by 1 ms at most. Timers keep the old rule: with the new one a scenario's periodic timers took 375 loans to settle, where it allows 200.

## Fewer bytes for a household's move

Twelve cells and 4,000 players, after 17 s. Of 1,857 bytes between nodes for each task, households are 880: 293 in the mail, and as much to each follower. Journals alone are 530. Loans that go back are 380, and copies 5. No object was seen to be borrowed first and then kept.

In the design that we built, a large object that its player seldom uses stays where it is. It is borrowed at its first use in each cell, and that loan lasts until the household moves on. A loan is not logged, so it crosses the network once.

| | bytes between nodes | logged | tasks that waited |
|---|--:|--:|--:|
| as it is | 1,857 | 496 | 17.9% |
| with long loans | **1,501** | **342** | 18.8% |

**It is not used,** since [that network charges for packets](550-what-the-network-charges.md) and hardly for bytes, and it adds a rule and a wait. It has had no test under faults. It is worth another look where links or disks are narrow.

## What else lost

| trial | result |
|---|---|
| A task that has travelled counts what it has twice, so that it does not go back | More waited for sectors: 16.3% for 14.6% |
| Waiting tasks add nothing to an anchor's weight | No change |
| No rest between loans, and anchors never follow their borrowers | No change |
| A bidder is held twice as long, or for cooler lots too | A p99 of 649 and 691 ms, for 689 |
| A job holds its pins for 500 ms, and not 250 | 585 ms for 689. It also doubles the wait for a cell that has failed, so it should go by the commit time. That was not built |
| A player's first own object brings the others after it | In a cold start, 32% waited in the second second for 39%, but the first had a p99 of 512 ms for 424 |
