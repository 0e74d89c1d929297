# How many cells for each server

## The questions

[Twelve servers](362-twelve-servers.md) that were offered 240,000 tasks a second had full leaders and idle cores.

1. Do two or three cells for each server of 8 cores hold that load, and what should the default be?
2. What does the default placement do with a ramp to that load?
3. What gives out first?

One machine cannot answer them: its 32 cores are full at about 170,000 a second when the world is spread, so it has no idle cores for more cells to use.
The load is the target for twelve servers, so that is the smallest cluster.

## The answers

1. **No.** Two cells committed 9% more than one, and three 16% more, for 18% more CPU a task. All three were overloaded. With three, the leaders were only 70% busy, so more threads are not what is missing. The default stays at one cell for 8 cores.
2. **It never splits.** One cell was full from 100,000 a second, while players still logged in, and later committed 163,000. Eleven servers led nothing that was busy.
3. **Shunning, and then the network.** See below.

## Every run

Of 396b0642, without link-time optimisation. Twelve rented servers of 8 cores and twelve loaders of 6, by `bench/fleet/run.py --players 48000 --ramp 20 --warm-up 30 --seconds 20`. The network is a tunnel that uses the servers' cores, and processors may differ between servers.
Each is one run, in this order, and passed the shrunken check and the audit. A sixth, packed with two cells a node, was stopped before it played, since the fifth had answered it. The cluster took 28 core-hours.

| placement | cells a node | committed | p50 / p99 ms | refused | CPU µs | waited | bytes between nodes, a task | round trip, ms | stolen %: mean, worst |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| even | 2 | 212,261 | 2,732 / ∞ | 324,303 | 162 | 52% | 3,280 | 16 | 9, 26 |
| even | 1 | 195,129 | 1,697 / ∞ | 613,548 | 136 | 45% | 3,095 | 15 | 10, 23 |
| even | 3 | 226,326 | 1,060 / ∞ | 209,272 | 160 | 52% | 3,630 | 19 | 7, 15 |
| the floor | | 240,291 | 10 / 88 | 0 | | | | | 11, 27 |
| packed | 1 | 162,660 | ∞ | 1,435,851 | 79 | 2% | 555 | 3.5 | 6, 13 |

## What gives out

- **Sound servers are shunned.** In each even run, four to seven of twelve were [shunned](370-one-rule-for-sick-machines.md) at some time, most because their links stalled, and other ones each time. About three stood idle in the timed part, some with under 3% of their time stolen, while others had twice their leads.
  The differences between the three runs may be no more than which servers those were.
- **The links are full of our bytes.** A busy server sent about 65 MB a second, and its tunnel took 0.9 of a core. The kernel's own round trip on those connections was 11 to 44 ms, where its least was 1 to 3. A probe waits behind all that, which is probably why links seem to stall.
- **Households' moves are about half of the bytes.** There were 3,800 to 4,900 a second. By a fit to only two stretches of one run, a task costs 1.7 KB on the links and a move 70 KB. They cannot be compressed, since most of a household is random.
- **Half of all tasks wait for another cell,** already at 80,000 a second in the ramp, where 16% must. In the overload, households' moves are put off and players are not told to move, so 85% of tasks come in at the wrong node.
- With two and three cells a node, a want was repeated for 12 and 17% of commits, against 2% with one.

So one packed cell, on one server, does 72 to 83% of what twelve do when they are spread.
