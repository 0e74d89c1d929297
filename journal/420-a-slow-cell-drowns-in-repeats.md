# A slow cell drowns in repeats; storms, bursts and surges traced

## The problem

With credits and shedding by time, [one slow cell](bugs/one-slow-cell-holds-all-down.md) still held a simulated world down. We had blamed wants for objects whose home it is, which no move takes away.
**That was wrong.** Once the cell had got rid of its load, those took 9 to 27% of its thread.

We listed every message that it read. This is its mail in one second, three after a cell of 400 had become ten times slower:

| probes | wants | reminders of letters | recalls | letters |
|--:|--:|--:|--:|--:|
| 345 | 207 | 90 | 37 | 10 |

It sent seven loans. About 20 wants a second are new.

- **The first word of any cell had everything asked again,** as if it had a new leader. In a large world that is most mail. One want came five times in 100 ms, each as a first try.
- An answer takes three of a slow cell's turns, since it must see its commit. Peers waited for twice its lag, which left the turn itself out.
- A peer that had never heard from it probed ten times a second. So did both homes on a want's way.
- Jobs let go of what it had sent after 250 ms, and asked again.
- It shed by anchors, half a second's allowance at a time, and meanwhile took new households and visitors.

## What each change gained

One seed each of the scenarios in `slow_cells.rs`. Each entry is the first second of eight from which the p99 stays under 500 ms. A dash means that there is none. Runs like these are chaotic, so a second either way says little.

| | 40 cells, settled, 5 times slower | 40, cold, 3 times | 400, settled, 10 times | 400, cold, 5 times |
|---|--:|--:|--:|--:|
| before | - | - | - | - |
| hardly any timers at all, as a bound | - | 7 | - | - |
| repeats and probes back off, and a first word repeats nothing | - | 7 | - | - |
| and jobs keep their pins longer, and a drowning cell sheds every household and takes none | 7 | 4 | - | 2 |
| and it gives away what is borrowed, and gets no visitors but for hot objects | 3, with a relapse | 3 | 6 | 2 |

The relapse was probably [a leak of credits](bugs/credits-never-come-back.md). **To end the repeats does not cure it alone.** The rules of drowning were not tried without that.

Five of the six tests that were expected to fail now pass, the settled 400 cells [by little](bugs/one-slow-cell-holds-all-down.md#what-is-left). [The rules of drowning](../crates/cell/README.md#shedding) are with placement's. The others are these:

| rule | before |
|---|---|
| A lag includes the present turn, and peers wait for 200 ms and three lags | two |
| A want or a recall is repeated after 200, 400 and then 800 ms | each 200 |
| Nobody repeats an ask, or passes a repeat on, to a slow or quiet cell that has not read the last | A home passed all on |
| A cell that is merely late is probed at the 1st, 3rd, 7th, 12th and 15th tick. It is silent after 16, as before | each tick |
| A request whose session has moved away follows it | It fetched the session back |
| Credits also shrink while the inbox lags and no ask has been served | They grew then |

Fewer probes make a lossy link likelier to pass for a silent cell. One that the layout or its followers report is still probed at each tick.

### What failed

- **Reading mail for only 10 or 30 ms in each turn.** Commits were seen sooner, but each short turn also started new work and sent its own receipts. The 400 cells recovered no sooner, and at 10 ms not at all.
- **Waiting for the lag to rise at a second look,** to tell a slow host from a stall. That cost the 40 cells a second in one seed. Credits reach their least only under a queue that stands, which is a filter too.
- **Drowning from a lag of 50 ms, and looking four times as often.** Four seeds of the 400 cells recovered after 2, 3, 4 and 4 s, against 3, 3, 5 and 6. But real hosts stall for that long, and we could not try it on them.
- **Sending no recall after a gift.** It cost every move a record, and we saw recalls all the same.

## A boss's bystanders

`cells --waits --counted --shrunk --cells 6 --players 10000 --rate 50000 --scenario boss --settle 2 --warm-up 3 --seconds 2`. No bystander was refused in any run.

| the queue of asks that credits aim at | participants' answers a second | bystanders' p99, ms |
|---|--:|--:|
| 10 ms | 35,100 | 85 |
| 4 ms | 35,000 | 67 |
| 2 ms, and the cell's own work gets two thirds | 34,100 | 59 |
| **5 ms in a storm,** and four credits in each turn for bystanders | 35,500 | 56 |

The last row is of a later build, in which fewer tasks cross. A raider's ship waits with its visit, and so does whoever strikes at it. The boss's thread is full in every row, so only cheaper visits raise the first figure.
The aim stays at 10 ms without a storm, since real hosts stall for that long.

## `untidy`

Its late seconds are its bursts. With 7,000 players, `--rate 12000` and `--cpu-scale 1.5`, 99% of the late tasks were due within four stretches of 300 to 400 ms. They have the length and the spacing of its bursts, in which play runs at 3.25 times its rate, so threads that are 58% busy on average have far more than they can do.
They were up to 96% busy in those stretches. The backlog stood behind sectors that had been lent, and behind players' earlier tasks, so the cells' own queues were under 20 ms.
At `--cpu-scale 0.6` threads are 30% busy, and the p99 is 37 ms. **So it needs room for its bursts,** and no rule of admission can mend it.

## A surge

[Gateways did not see an overload that stands in waits.](bugs/waits-hide-an-overload.md) We first judged by the median of the whole wait, as 92b0118b did. Six cells at `--cpu-scale 8` were offered 60,000 tasks a second for 8 s, by players who gave refused tasks up:

| | answers a second | unanswered 4 s later |
|---|--:|--:|
| waits left out | 19,300 | 65,700 |
| the median of the whole wait | 16,700 | 7,300 |

A backlog raises commits, since a player's tasks then share a request and a visit. The median would also take a raid for an overload of the cluster, as raiders are most of the answers. So the rule that was kept asks for nine tasks in ten.
On a later build it gave 24,100 and 24,500. **The tick was not back in any of these runs,** and that world is full at its usual load. One with room, at `--cpu-scale 5`, was not back after 4 s either.

## Not done

- Crowds, logins and the backlog of large values keep their queues. They hold undecoded buffers, requests and other cells' wants, and wait for a thread, for fetches and for a link. One queue for all was not built.
- Deadlines are found in one pass over the waiting jobs, where there were three. There is no heap.
- A mail's `delay` is gone. `congested` is read by the mover of slots, and stays.
