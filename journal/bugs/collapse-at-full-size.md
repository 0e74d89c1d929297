# `collapse-at-full-size`: an overloaded world of many cells committed less and less, and did not recover

**Fixed in the simulator. Forty servers [have since kept committing](../451-forty-servers.md) when offered 800,000 a second, but have not been offered 1.5 million again.** It was found by [measuring them](../251-full-size-on-separate-machines.md).

## How it showed

Forty servers that had committed 216,000 tasks a second committed 66,000 when offered 1.5 million. Most cells were half idle. One was 99% busy, finished next to nothing, and counted eight recalls for each loan.

The simulator showed the same once a replica's work took time in it. Twelve equal cells had 480 players, who sent twenty times their usual load for 15 s. These are commits a second, in steps of 3 s:

| | under the overload | after it | then unanswered | `unavailable` |
|---|---|---|--:|--:|
| before | 856, 459, 302, 197, 87 | 105, 105, 87 | 7,246 | 217 |
| with the fix, but for its rule on deadlines | 1,521, 1,645, 1,861, 1,895, 2,024 | 2,130, 1,191, 490 | 3 | 0 |

The usual load is 480 a second, so the old build could no longer carry even that.

**Real processes on one machine did not show it.** Ten or twelve nodes on four cores, at four to twenty times their capacity, kept about half of their best rate or more. They run out of cores together, and a leader whose thread we slowed lost its lead.

## Cause

Each cell limits its own jobs, but all may wait for one cell, so nothing limited that one's mail. Three things then fed on the delay.

1. Every want and recall was repeated each 100 ms. The later a cell's answers, the more jobs waited for it, and the more it had to read.
2. Cells compare their loads by the tasks that they finish. One that only read mail looked idle, and was given more players and objects.
3. After a lost letter, every mail in the queue reported the same gap. The sender believed one each 50 ms, and sent all its letters again. The worst real cell dropped packets, and got 23,700 repeated letters a second. No queue overflowed in the runs above, so this one has a test of its own.

## Fix

Each mail says how long its sender's mail waits to be read, if a queue is standing (`leader/peers/lags.rs`).

- Wants and recalls are repeated only after twice the lags of both cells, and a want stays on record for that much longer.
- From a lag of 150 ms, new work that needs that cell gets `busy` in its own cell, or from the home that would pass its want on. A timer is put off likewise, until it is 10 s late.
- A job whose deadline passes while it waits for a lagging cell, or in one, gets `busy` and is not rejected.
- A cell that has lagged in the last second counts as busier than any other.
- A report of a gap says which resend its mail came after, and counts only if that was the last.

## What each part gave

With 24 cells, and only the first two rules. A lagging cell then refused its own players too. These are commits a second in the last 3 s of the overload:

| neither | fewer repeats | refusals | both |
|--:|--:|--:|--:|
| 389 | 4,573 | 2,354 | 4,357 |

Fewer repeats alone left tasks `unavailable`, and refusals ended that. But the rate still sank as the load gathered in one cell: with 16 cells from 5,852 to 2,438 within 12 s. Counting a lagging cell as the busiest ended that.

## Wrong guesses

- We expected the repeated letters to be the cause. The simulated world collapsed without one gap.
- Having a lagging cell shed whole groups of objects made things worse: 3,249 a second where 6,795 committed without.
- Having it refuse its own players' tasks too was no better.

## What it cost

A task that needs a lagging cell gets `busy` where it used to wait. Each mail is about three bytes longer.
A node that is three times slower than the rest still holds an overloaded world down to a fifth of its rate for some seconds, until its load has moved away.

## What is left

Neither of these was shown again, and neither has a test.

- A packed world that [spread after a failover](../252-storms-and-faults-measured.md) never caught up. The feedback was probably a part of that. But on one machine a spread world costs more for each task, and may be unable to carry what one cell did.
- With empty handlers and all nodes on one core, [commits fall below 80% of the capacity](../../docs/concepts/overload.md#measuring-it). Refusing such a task costs a good part of what running it does, which this does not change.

## Tests

The two tests of `testing/sim/tests/scenarios/surges.rs` play the run of the first table, and the same with one slow node. The old build failed what they assert in both runs.
`a_gap_is_filled_once_however_long_the_mail_that_shows_it_keeps_coming` counts repeated letters.

## Attempts to break it

An AI model that had not written the fix tried. It looked for harm from the new rules, and did not stage the collapse. Eight recorded soaks on three or four nodes, with even placement, committed about 273,000 tasks through kills, pauses, cuts, lost packets and reset connections. They included slow handlers under unlimited load, cells with two places, and links of 100 Mbit/s. The checker found no violation, and no node ended by itself.
