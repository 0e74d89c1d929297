# The leader on long round trips

## The problem

On rented servers under load a commit takes 12 to 20 ms. Two things then cost what they do not on one machine.

1. A leader had four entries in flight at most. It sealed them 2 ms apart, and then none until the first had committed. So they stayed in a bunch, and most tasks waited for room.
2. A change of sector writes two sectors, so one is lent. It is away for two commits and a round trip, and its fifty players' tasks wait. That is most of the rise in the share of tasks that wait.

## What each change gained

[A patch](501-reading-until-a-loan-leaves.patch) has the switches, on 8f676bf4. These are single runs, which repeat exactly:

    cells --scenario peak --players 4000 --cells 12 --warm-up 8 --seconds 3 --waits --counted --shrunk --settle 7 --cpu-scale 4 --round-trip-ms 20

| entries in flight | p50 / p99 ms | waited | the leader's µs, four times over | packets a task | p50 / p99 at 8 ms |
|---|--:|--:|--:|--:|--:|
| 4 | 30 / 178 | 28.5% | 168 | 1.10 | 12 / 56 |
| **8** | 26 / 165 | 28.1% | 180 | 1.64 | 12 / 52 |
| 16 | 24 / 150 | 27.9% | 188 | 2.01 | 12 / 52 |
| 16, and hints wait from 4 | 24 / 152 | 27.8% | 187 | 1.96 | 12 / 54 |
| 16, and an object may be read until its loan leaves | 24 / 146 | 26.4% | 187 | 2.01 | 12 / 52 |

An entry's cost is fixed, and these cells have few tasks to share it. At ten times the load it is a tenth as much for each task.

**We took eight.** It covers a commit of 16 ms, which is what sound servers had. The model charges nothing for a packet, and beyond that a slow commit means a full network, where fewer entries help. It was not compared by itself on real servers.

## Reading an object until its loan leaves, which lost

A loan's letter leaves only once its entry has committed. Until then nobody else can have the object, so the owner's tasks could go on reading it. That is a third of its absence, and three in four of those who wait for a sector only read it.
It holds for a deposed leader, whose reads never commit. It holds for a backup's cut too, since the letter's mail tells of any cut before those reads.

**It fails when a machine is resumed from a snapshot of its memory.**

1. The snapshot is taken while the loan's entry is in flight.
2. The entry commits, the letter leaves, and the borrower answers a task that has written the object. The lender logs nothing more.
3. The lender is resumed. To it the loan has not left, so a new task reads the old value.
4. That task's entry contradicts nothing that the followers have, and commits.

Today one such fault costs no right answer. The change gained a point and a half of waits, so we did not look for a rule that would save it.

## What stands in the way

Only a quicker commit or hop shortens a sector's absence. Each is lent four or five times a second, so at a round trip of about 45 ms it is never at home. A session that visits six times a second is full at about 28 ms.
