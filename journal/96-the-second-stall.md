# The second stall

**The problem.** At 80,000 tasks a second, the slowest 1% left the tick again when a node came back ([32](32-leaving-a-node.md)).

**The cause** is the catch-up. A replica that was away for 7 s lacks about 20 MB of log, and Raft's window of 32 messages of 1 MiB lets all of it go at once.
The leader encodes it on the thread that runs its tasks.

All figures are from three nodes on one 32-core machine, with 16,000 players. For the first two sections, each replica logged its counters and its longest turn every 20 ms.

## Our wrong guess: the hand-over

We expected the cold cache to be the cause. In a run with a kill, each of the four hand-overs took 12 to 14 ms from the last task until the new leader began. It loaded two to
four times the usual number of objects in its first 200 ms, and no tenth of a second had a p99 over 45 ms. A run with a pause **and no hand-over at all** had the stall.

## The options

One node was paused for 7 s, seven times in one run, and never given the lead. The options took turns.

| committed entries are sent | tasks over the tick, in the 5 s after each return | the leaders' longest turn, in the three slowest tenths of a second | caught up in about |
|---|--:|--:|--:|
| at once, as before | 4,287; 2,009; 208 | 78; 54; 35 ms | 2.5 s |
| in messages of 64 KiB, so 2 MiB at a time | 246; 586 | 13; 23 ms | 2 s |
| 256 KiB in each of Raft's ticks | 15; 0 | 31; 6 ms | 4 s |

In the slowest tenths of the first row, commits mostly took 2 to 6 ms, so those tasks waited for the thread more than for the disk. A smaller window shortens the turns, but the
returning node still takes all that it can, and here it shares its disk and cores with the others. A run with its data in memory, to tell these two apart, gave no report.

## The choice

Nobody waits for an entry that has committed, so those are paced, and no others (`replication/pace.rs`). A fixed rate would have two faults, and each has a rule.

- A replica would never catch up with a cell that logs faster. So the allowance is at least what committed in the last tick, times the number of replicas.
- A cell that needs the laggard for its majority would be down for longer. So the allowance doubles in each tick in which nothing commits.

## Before and after

```sh
FAULT_AT=14 DOWN_FOR=7 bench/failover.sh pause 3 --players 16000 --accounts 90000 --warm-up 12 --seconds 19 --patience 3 --check shrunken    # or kill
```

The two builds took turns. Each run had about 810,000 tasks after the return. The noise is how long the machine's cores waited for its host's.

| fault | paced | over the tick after the return | p99 after the return, ms | second stall | p99 before the fault, ms | noise, s |
|---|---|--:|--:|---|--:|--:|
| pause | no | 4,545; 69; 972 | 40.2; 20.2; 31.2 | **yes**; no; no | 19.6; 24.6; 48.9 | 4; 3; 39 |
| pause | yes | 163; 3,146; 70 | 20.4; 40.1; 20.4 | no; **yes**; no | 17.9; 61.6; 48.1 | 2; 44; 11 |
| kill | no | 616; 124 | 28.4; 24.4 | no; no | 26.4; 36.7 | 10; 9 |
| kill | yes | 11; 2 | 20.1; 19.6 | no; no | 83.0; 30.4 | 7; 5 |

One paced run still had a stall. It was the noisiest, and out of the tick before the fault too, but its slow moments do gather in the two seconds after the return. So five runs do not prove that the stall is gone.

**The cost** is a slower catch-up. Ten seconds after a killed node was started, it had taken back one or two of its four cells, where before it had all four.

**Not measured:** a node that is away for so long that it needs snapshots. They have a rate limit of their own, 64 MiB a second for each cell.

## Later: the pace was too slow for a rebuild

Seed 2750018171 rebuilt seven busy cells one after the other, at up to 20 s each, and ran out of time. The pace had been meant for a replica that was away for a second.
We let the allowance grow to eightfold, and two seeds of the next sweep ran out of time all the same. Growing without end by a fixed step failed one more. Now it doubles every half second, for as long as the catch-up lasts. The figures above are from before that change.
