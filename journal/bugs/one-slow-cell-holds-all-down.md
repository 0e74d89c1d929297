# `one-slow-cell-holds-all-down`: one slow cell lowers the commits of a whole spread world

**Open.** It showed on twelve servers, and [the simulator has it too](../324-slow-and-full-cells.md). No answer is wrong. Credits and balancing by time have cured a part of it.

## How it showed

About 1,200 tasks a second are offered, and the other cells have room for all of them. These are the three seconds from the fifth on, by seed.

| cells | start | the slow cell | commits a second | tasks told `busy` | `unavailable` |
|--:|---|--:|--:|--:|--:|
| 40 | settled | none | 1,208, 1,224, 1,212 | 0 | 0 |
| 40 | settled | 5 times slower | 908, 1,150, 960 | 465, 7, 396 | 51, 276, 77 |
| 40 | cold | 3 times | 740, 817, 785 | 926, 877, 990 | 21, 50, 11 |
| 400 | settled | 8 times. The test has 10 | 1,222 | 18 | 11 |
| 400 | cold | 5 times | 1,039 | 255 | 38 |

In a longer run from a cold start, the slow cell stayed 99% busy while the mean fell from 72% to 25%. In some seeds, bystanders who need none of its objects are refused too, or told `unavailable`.

Offered five times the load, 40 cells committed 1,786, 1,425, 1,269 and 1,525 a second. Twelve seconds after that had ended, they committed 628 of 1,200.

A cell that one hot object fills does the like to its bystanders. Of about 50 tasks that needed other objects of a boss's cell, 28, 35, 1 and 46 were told `busy`.
A raider who waited for the boss kept its own object from others for up to 2 s. And an auction, some of whose bidders were in a full cell, left a bid with no word for up to 6.7 s.

## Cause

A cell's load left out its loans, so one that drowned in them shed nothing. Others repeated their requests before it said that it was full, and its receipts and returns waited behind those.
A session keeps its order, so each player who needs that cell once then waits for it with all of its tasks.

## What was tried

[Credits](../350-credits-between-cells.md), and [shedding by the thread's time](../355-anchors-and-thread-time.md). The raids no longer hold up bystanders, and in `cells --waits` a host that is 2.5 times slower has room again within seconds.
Of 40 cells with one five times slower, about 950 tasks a second commit, of 1,200. A trace shows that cell sending its households away four seconds late, and then staying full of wants for objects whose home it is. No move takes those away.

## Tests

The five `known_bug_` tests in `testing/sim/tests/scenarios/slow_cells.rs`, and the one in `full_cells.rs`.
