# Spreading at the logins

## The problem

On rented servers the default placement [spread too late](451-forty-servers.md#what-gives-out) for a ramp of 20 s. [The last cure](411-spreading-in-time.md) had also cost something: the larger the cluster, the lighter the load that it spread for good, down to 7,000 tasks a second on eighty nodes.

The model had missed the first fault, since its players had all logged in before the ramp. The load tool logs each in a second before it begins. Now the model does too, and shows the most bytes that one leader sends.
With that, the first cell sent 50 MB a second before any task had come, only to fetch its new players' objects, and 110 to 150 MB for seconds after the split.

## The design

[The cell's README](../crates/cell/README.md) has the rules. All but the last two hold only on eight nodes or more.

| rule | what it replaces |
|---|---|
| 4,000 logins within about five seconds call on every cell at once | A budget for new sessions, divided by the nodes |
| The time to spare goes by how fast the load grows | One that grew with the nodes |
| Once no cell rests, what was drawn in goes home at its next use | Shedding from 18% for 30 s after a spread |
| A resting cell hands on nothing that it has used only once | |

Home is where `--placement even` has an object, and where every cell looks for it first. So the first cell needs no takers, and no idea of anybody's load.

A ramp that will stop at 15,000 a second looks just like one to 240,000 in its first second. So a small crowd that comes fast is spread too, and gathered afterwards.

## Figures

`cells --waits --counted --shrunk --round-trip-ms 15 --pauses-per-s 15`, one run each, which repeats exactly. The busiest thread and the bytes are those of the last second.

| `--cells 12 --players 24000 --ramp 10` | spread in second | worst p99, ms | busiest thread | its MB |
|---|--:|--:|--:|--:|
| `even` | | 680 | 45% | 33 |
| before | 4 | 695 | 88% | 114 |
| the first three rules | 1 | 497 | 59% | 54 |

| `--cells 40 --players 40000 --ramp 5` | answered in the sixth second | refused | busiest thread | its MB |
|---|--:|--:|--:|--:|
| `even` | 185,610 | 9 | 51% | 44 |
| before | 102,465 | 146,859 | 93% | 139 |
| the first three rules | 192,812 | 0 | 73% | 138 |

That ramp is so steep that [sectors' loans](511-what-a-long-round-trip-adds.md) give out, under any placement. The next is nearer to a real one. It was cut short after six seconds, and all its rows take lighter anchors along.

| `--cells 40 --players 50000 --ramp 12` | p50 / p99, ms | busiest thread | its MB |
|---|--:|--:|--:|
| `even` | 53 / 394 | 27% | 21 |
| the three rules, with the first two faults below mended | 59 / 453 | 67% | 109 |
| and the fourth rule | 50 / 380 | 65% | 50 |

The three rules were not measured one by one. With players who have all logged in before, twelve cells spread in the third second, at about 30,000 tasks a second, and the worst p99 is 572 ms.

On twelve rented servers nobody has been refused in a ramp to 240,000 since: see [those runs](551-where-the-time-goes.md).

## What it costs a load that one cell holds

`bench/play.sh` with `peak`, one cell for each node and delays of 2 and 1 ms, on one busy machine. One run each, with 6 s timed after 24 s, or 16 s in the last row. All passed their checks.
Players log in and start at once. The later builds still had time to spare of half the crossings.

| nodes | players | build | what happened | p99 in the first second, ms | p50 / p99, ms | CPU µs |
|--:|--:|---|---|--:|--:|--:|
| 24 | 3,800 | 2786ff00 | packed throughout | 19 | 10 / 17 | 282 |
| 24 | 3,800 | 78b95819 | packed throughout | 31 | 10 / 18 | 267 |
| 12 | 5,000 | 78b95819 | spread at the logins, and gathered 11 s later | 271 | 10 / 46 | 166 |
| 12 | 6,000 | 92e2ea5e | spread, and never gathered | 626 | 9 / 25 | 257 |

So a crowd of over 4,000 that one cell could hold now has a late first second, and costs about twice the CPU until it is gathered. The third run was also late for one kind of task or one window, which we did not trace.
The last was not run again with two fifths. By its own reports it would then just be gathered. That a light load stays packed on forty nodes or more has only a unit test.

## What went wrong on the way

- **The first cell took its anchors back.** It went on fetching for the logins in its queue, and `sector/17` passes for player 17's until a task has shown otherwise. It now drops that queue at the spread.
- **Tied objects were to stay together,** and in a ramp all sectors look tied. They now go home like the rest. We had taken this for the cause of the first cell's load, and mending it alone changed nothing.
- **Seeding sent nearly half of the model's world to the first cell,** since resting cells handed on whatever a task had used. On forty rented servers it was about 80,000 objects.
- **Every resting cell with a login reported it,** and so never lost touch with the first. A scenario that needs a session in a resting cell failed. Only a cell with its share of half a rush reports now.
- **Ten servers that joined thirty under load rested,** so no full cell could shed to them. If all cells are needed, those that join now work at once. That has only a unit test.
- **6,000 players on twelve real nodes were never gathered,** with time to spare of half the crossings. It is two fifths now.

## What is left

- On forty cells the first still has over twice the load of the busiest with `even`, until it reaches 70% and sheds. An object that is only lent, and never used there, does not go home.
- A load between about 40,000 and 60,000 a second stays as it began: packed if it grew slowly, and spread after a rush.
- A cell that joins gets load only from new players and from cells that are full.
- The code did not shrink. `placement/` and `heat.rs` have about 2,880 lines without their tests and 89 constants, where they had 2,805 and 89.
