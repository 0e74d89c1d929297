# `one-slow-cell-holds-all-down`: one slow cell lowers the commits of a whole spread world

**Mostly fixed.** It showed on twelve servers, and [the simulator has it too](../324-slow-and-full-cells.md). No answer is wrong.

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

Credits and [shedding by the thread's time](../355-anchors-and-thread-time.md) left it at about 950 of 1,200. Most of the slow cell's mail was then repeats of what it had yet to read.

## Fix

[Credits](../350-credits-between-cells.md), [repeats that back off, and a last resort for a cell that is drowning](../420-a-slow-cell-drowns-in-repeats.md).

## What is left

- In an auction that needs a full cell, a bid had no word for 1.1 to 1.4 s, where the test allows 1. In the seed that we traced, one bid waited 0.9 s at its first step.
  Another waited six times, and all but 50 ms of its 1.3 s came after the second. Refusing new tasks for a cell that is 150 ms behind does not cure it.
- The test in which one of 400 settled cells becomes ten times slower passes by little. In four seeds the p99 was back under 0.5 s after 3, 3, 5 and 6 s, and one had ten tasks `unavailable` on the way.
  On an earlier build with the same cure, one seed failed it.

## Tests

Those of `testing/sim/tests/scenarios/slow_cells.rs`, of which five failed before the fix. The auction's is the `known_bug_` test in `full_cells.rs`.
