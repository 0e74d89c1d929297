# Cuts, indexes and live queries, tested independently

An AI model that wrote none of these features read each against its promises, and ran it on real processes. It had four cores of a machine whose load average was 120 to 210, so no time here is a measure of speed.
It found no lost commit and no wrong answer to a player. It found four faults of following backups and erasure, and a kept seed that fails again.

## Following backups

Three nodes ran Tidefall's `peak` for 75 s, with `backup --follow --every-s 1` beside them. Meanwhile nodes were killed four times, one was added, paused and drained, all were restarted in turn, and the follower itself was killed.

| program | cuts | restored, and passed Tidefall's audit | also |
|---|---|---|---|
| 396b0642, release | 81 | 9 of 9 | The last cut equalled the live world. The load's check passed on 76,100 tasks |
| 4789ea79, debug, with folding | 51 | 9 of 9 | 13 exports from folded bases equalled those from the layers alone, and `history` agreed with them |
| cc2ff1c0, debug | 56 | 9 of 9 | The same, and the last cut equalled the live world |
| 0e21a5ba, debug | 73 | 9 of 9 | The same |

Five of each nine were the cuts after the longest gaps. In a smaller game that noted when each task was answered, every cut held all tasks that were answered before it began.
A planted gain of gold was traced to the right player with `diff`, from the manual alone.

| found | now |
|---|---|
| [`history` and `--at` passed over cuts](bugs/history-skips-cuts-beside-a-base.md) beside a base that had begun again | Fixed |
| [A killed restore could not be run again](bugs/restore-again-takes-a-later-cut.md) from a folder that was being followed | Fixed |
| A follower that had started again did not know the time of its last cut. By reading | Fixed |
| [An unfinished sweep kept the name of an erased account](bugs/sweep-keeps-an-erased-name.md) | Fixed |

### A pause that was seen once

In the second run the follower stored no cut and said nothing for at least 22 s, until the test stopped it. A drain had retired a cell during a cut, that node had left, and another was killed 2 s later. Four drains by themselves had no gap over 2.3 s, and the two later runs none over 11 s.
By reading, `Holders::ask_first` asks a moment's last holder for a whole lease of 30 s, even if that node has left the map. The pause's end was not observed. That wait [has since gone](bugs/cut-waits-for-a-node-that-has-left.md).

## A second game

A game of 1,500 heroes with three indexes, one of them unique, was written from the manual alone. It went through rollouts that add and drop an index, sweeps that ran at once or were killed, killed nodes, an erasure and a restore.
Every search agreed with an export, and each object that lasted through a sweep was visited once. A rollback to a build without indexes was refused, as it should be. One with `--had-indexes` was not tried.

Its live queries showed 4,845 values on 4789ea79, and 8,333 on 0e21a5ba, through kills, a pause, a new node, a rolling restart and a drain. None was wrong or went backwards, and every watcher ended on the latest. 27 bad keys and misuses were refused with a reason. A ban ended a watch within 5 s.

One run by mistake restarted a world of 0e21a5ba with the program of 4789ea79, and its tasks were `panicked`: bd6570e0 changed an index's leaves within the same format. Neither program was released.

## Why `chaos` can take minutes to finish

[One run](375-testing-credits-luggage-and-anchors.md#runs) took 169 s from its last fault to its last read. Its seed now took 28 and 9 s. But seed 219660172 with `--reshape --pack-to-percent 10` took 66 and 64 s, and the second of those was kept.

Tidefall's players send 1,500 tasks a second whatever becomes of them, and never give one up. On starved cores about 400 a second committed, so some 58,000 were owed when the faults ended.
They were served at 330 to 920 a second, with no second of stall, and the lists' last reads, which go one after another, each waited in that overload. So the time was a backlog. That the run of 169 s was the same is likely, but its record was not kept.

## The simulator and `chaos`, while the leader changed

| on | scenarios | tests of seeds | new seeds | `chaos run` |
|---|---|---|---|---|
| 4789ea79 | 398 of 501 passed, and the rest ran out of time | 28 of 31, likewise | 215 passed | Four runs passed |
| e9ba1479 | 501 passed | 30 of 31 passed, and the kept seeds did not finish | 300 passed | |
| cc2ff1c0 | 501 passed. An expected failure of 400 cells passed too, and is now a plain test | 30 passed, and **a kept seed failed** | | Seed 3821764880 passed |
| 0e21a5ba | | | | Seed 2237336850 was stopped unjudged after 115 s, 70 s after its last fault |

The unit tests of the cell and the gateway passed on the first three. Nothing here ran on ead5dc2f, which changes placement.

The seed is `overloads+talk+watchers+packed/55213833`. A watch had shown its list empty, and 100 s after the players stopped it had still not shown the list's one entry. Every cell had a leader and at most two waiting jobs.
The same seed once showed [another bug](bugs/overloaded-watch-never-begins.md). It did not finish on the two earlier commits, so the commit that brought this is unknown.
It passes on ead5dc2f, which has no cure for it. The failing run was not traced.

## Only read

Warm followers, credits, shunning and the store's foundings were read, and the runs above pass through them. Nothing was found, but no test was aimed at them. It is still only a debug build that checks a new leader's warm objects.

## Changed tests

The verdicts are in [the list of replaced tests](bugs.md#tests-that-were-replaced).
