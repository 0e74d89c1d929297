# The independent check of the studio's features, of storms and of splits

[The last check](215-the-check-of-batches.md) left out outside calls, events, ranks, sights, ticking timers, what an erasure leaves, and backups that the nodes copy. Its storms had 44 players, and its faults met a split only by chance.
A model that wrote none of the runtime added [players and judges](../testing/black-box/README.md#extras) for all of those.

## Choices

- **Each feature is used by a task that also appends to lists.** The final lists then say which attempt committed, even of a task that got no answer. A call or an event carries the lengths that its attempt saw, so one from an abandoned attempt would show.
- **A fault is aimed.** The inspector says which node has the hot object, and `/status` says when a resting cell is called to work. A run fails if no fault was aimed.
- **Two storms, since one client cannot do both jobs.** The usual client repeats, races and records every frame, and reached 400 to 1,500 commits a second in a storm. All its tasks have one name, which hides whatever a node learns from names.
  A lean client in two more processes reached 26,600 a second, and 1.3 million blows in a run. It records only when each task was first sent and answered, which is enough to play the storm again.
- **An erasure is judged by searching a backup's bytes.** One account is never erased, and all ten of its traces must be found, or the search would prove nothing.

`planted_extras.py` plants 41 anomalies in passing records, and each is caught. The slower storms, the splits and the backups have no new judge.

## The runs

The machine was shared, with a load of 60 to 600 on 32 cores. The programs had no LTO, and the nodes' folders were in memory. L*n* is the *n*th line of `runs.txt`, and S*n* of `stages.txt`.

| runtime | `SEED` | passed | failed |
|---|---|---|---|
| 65f704e7, with its crates split | 246000 | L70–75, S174–179 | |
| facf0b9d | 246000 | S180–182 | |
| 039c0f4d, with 71352e83 and 0589686d | 247000 | L71, S175, S180 | |
| a3a50fab, with 909b8d27 and 81ee594d | 248000 | S7, S9, S57, S82, S172, S178, S180, S183–184 | |
| the same | 249000 | L70, S174 | **S182** |
| the same, to repeat that failure | 250000, 251000 | S182, twice | |
| 8c33fa1c, which has its cure | 249000 to 251000 | S181, and S182 three times | |

**No answer was wrong. In S182 a node panicked,** with "only a waiting job is woken", and started again. By the code, a job that waited for a batch was ended by something else, and then woken by its old id. That [is cured](bugs/boarded-job-is-gone.md). But the line met it in only one run of three, so three passes are weak evidence of the cure.

The first horde missed its aim, though it passed: its sessions moved to the target's cell, and 1 to 2% of its blows travelled. From `SEED` 248000 on, two fighters in three are tied to a camp, and half of the blows travel. The panic came in the second such run.

The check's own mistakes, in trials before those:

- It put a line break into a path's segment, and expected it to be escaped. `tx.call` refuses that as `bad_arguments`. Such text now goes only into the query.
- Its summary crashed on a connection that ended before its login. That record passed when it was judged again.
- Five runs had a game that did not fit the players or did not start, or a stage with a missing import.

## Why `disks_while_growing` kept failing

Its audit has 55 s for 24,300 lists, and reads 16 at a time. Each read is a loan and then a commit, so it fails when the mean read takes over 36 ms. It had never passed with the new store, and slow cold reads were suspected.
So 4caf4877, with the old store and its own copy of the check, ran beside the new code, at the same time and on the same disk. Times are the means in milliseconds, and the parts are the nodes' own counts.

| seed | store | a read | of that, for the disk or the cell's thread | for the loan | for the commit | a sync | verdict |
|---|---|--:|--:|--:|--:|--:|---|
| 245109 | old | 14.3 | 0.20 | 6.0 | 4.1 | 0.9 | passed |
| | new | 16.1 | 0.20 | 6.9 | 4.7 | 1.0 | passed |
| 245110 | old | 41.7 | 0.38 | 18.3 | 14.5 | 3.1 | **too slow** |
| | new | 51.2 | 0.46 | 22.5 | 17.1 | 3.5 | **too slow** |
| 245111 | old | 22.3 | 0.29 | 9.5 | 6.6 | 1.3 | passed |
| | new | 25.1 | 0.28 | 10.8 | 7.3 | 1.4 | passed |

By itself the new code passed at a load of 70, with its folders in memory and 9.3 ms a read. It failed at a load of 340, on the disk, with 43 ms.

**The store is not the cause.** It is about 1% of a read, and the old one fails on the same crowded machine. The line measures how long two commits wait for a core and a sync.
It is unchanged: more readers or more time would let a slower runtime pass. The new code's reads took 13 to 23% longer and 10 to 30% more CPU. Only the old program had LTO, so that may be the build.

## The tests that were changed

Each was read against its earlier form. None was run for this.

| change | as strict? |
|---|---|
| `no_cell_needs_an_operator_after_one_death` no longer expects seed 28 to fail | Stricter, and as it first was |
| The known bug of a death in a muster became `a_cell_outlives_a_death_while_half_of_its_voters_are_away` | Stricter in its demand: a leader after 20 s and a commit, for a leader after 60 s. Its faults are the same, and a muster would still be struck at its grant. None is granted now, so it does not show that a cell outlives a death in one that is |
| The client's lookout expects 4, 12 and 24 looks, for 5, 13 and 26 | Yes. They are still exact, and follow the constant |
| The new test of idle cells counts packets for 10 s and not 20, and suspects a leader 5 ms after its pause | Its bounds are the same. It leaves out a suspicion that crosses a last heartbeat, so its 65 ms are a best case |
| Two tests of the kit wait longer: 5 s before no event is kept, and 200 ms for an erasure | Looser by those waits, which come from the new erasure of events. Their assertions are the same |
| The cluster's test of an erasure in a failover has timers and events | Stricter |
| The tests of batches expect conflicting tasks to finish there | Yes. The replies that they demand are the same |
| The simulator's sweep of packed seeds shares a helper | Yes: the same seeds and counts |
