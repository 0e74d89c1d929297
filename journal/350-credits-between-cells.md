# Credits between cells, and refusing only for a queue that stands

## The problem

A cell had one count of places for tasks that need other cells, so one slow peer shut the gate for all. Nothing bounded what many cells sent to one, but for a flag that was believed for 20 ms and a lag that was believed for a second.
Receipts and returns waited behind new work, and timers repeated wants, recalls and letters sooner than a full cell could read them. Gateways took any wait of 100 ms for overload, so a cold start was refused while threads were half idle.

## The design

| part | rule | it replaces |
|---|---|---|
| `peers/credits.rs` | Wants, visits and remote reads are *asks*. Each mail counts those sent and those read, so a credit returns on reading, and a lost mail leaks none | `Admission`'s places, `Lags`, the refusals for a congested or swamped cell |
| `gate/asks.rs` | Asks wait in one queue, and all other mail is read as it comes. Every 10 ms the cell grants a quarter fewer credits if each ask has waited for longer than that, and otherwise a quarter more. Never under two | `Unread`, and the queues of visitors and of reads |
| `gate/departures.rs` | A job without credit waits at home with no pins. Each hot object has a line, and a cell's lines take turns. A job that is under way overdraws | A window for each hot object, with a controller of its own |
| `scheduler.rs` | Jobs that are under way go first. Asks, watches and the cell's own work then each get a slice, and the last gets half as long as all before it | Fixed slices of 2.1 ms for mail and 0.7 for jobs |
| `gate/mod.rs` | A queue may be 800 ms long until it has stood for 3 s, and then 150 | 75, 150, 200 and 225 ms |
| `Peers::patience` | Nothing is repeated before 200 ms and twice both cells' lags, nor to a cell that has not answered since. A late letter's number is sent, and the letter only with probes of other replicas | Timers of 30, 100 and 150 ms, and `stride` |
| the gateway's `limiter.rs` | It leaves waits for other cells out. It acts after 3 s, or after 300 ms if a second's work has piled up. Resends wait for four times the latency, and not two | Three slow windows of the whole wait |

A home that has no credit for an object's owner does not pass a want on. It answers with the location, and the job then waits for a credit of its own. Without that, wants would reach a slow cell by way of every home.

## What each step gained

One run each of `cells --waits --counted --shrunk`, which repeats exactly. The last column also has visitors in batches, which were built at the same time.

| | 6fc2ca1e | credits | and bursts | and one queue of asks |
|---|--:|--:|--:|--:|
| **cold:** `--cells 6 --players 20000 --warm-up 0`. Tasks refused | 24,149 | 17,330 | **0** | **0** |
| its p99 in the first three seconds, ms | 2,249, 1,546, 656 | 1,529, 1,018, 90 | 876, 603, 27 | 653, 175, 26 |
| **far:** 8 cells, 12,000 players, cold, `--round-trip-ms 16`. Refused | 51,717 | 14,729 | **0** | not run |
| thousands answered in its first three seconds, of 60 | 7, 14, 28 | 19, 46, 87 | 26, 64, 76 | |
| **over:** 12,000 players, `--cpu-scale 5`. Mean answers a second | 53,200 | 48,700 | 50,200 | 56,000 |
| **celebrities,** 10,000 players: p99, and refused | 316, 2,987 | 55, 0 | not run | not run |
| **boss,** 60,000 hits offered: participants' answers a second | 38,100 | 37,100 | 37,200 | 37,600 |
| its bystanders' p99, ms | 52 | **227** | **228** | **184** |

In the simulator, a raid on a boss no longer has bystanders refused, and a raider who waits no longer holds its objects.

## On real nodes

`bench/spread.py cold --seconds 10` and `surge --warm-up 6 --seconds 30`: six nodes and 20,000 players on one quiet machine of 32 cores, without LTO. 6fc2ca1e and 86262d7b ran in turn, and every run passed its check.
The second also has visitors in batches, anchors and the node's new sending, so this does not single out credits.

| | 6fc2ca1e | 86262d7b |
|---|--:|--:|
| cold, at 100,000 a second: commits a second | 78,626, 99,586, 98,836 | 99,742, 96,621, 98,427 |
| tasks refused | 229,920, 139,928, 125,490 | 87,563, 120,659, 115,368 |
| refusals end after, s | over 10, 8, over 10 | 5, 9, 8 |
| offered 480,000 a second for 20 s: commits a second | 79,766, 85,906, 87,472 | 91,775, 95,444, 95,605 |
| refusals end after the surge, s | over 10 in all | 8, 5, 5 |

**Neither aim is met.** A cold start was to refuse nobody and be within the tick after 3 s, and the tick was to be back 2 s after a surge. No run was within the tick in any of those ten seconds.
The usual 100,000 a second seem to be about all that this world can commit there, so little is left to drain a backlog with. We did not measure its capacity, nor which rule refused.
The benchmark's cold start has threads that are 60% busy once settled. A tolerance of three seconds suits that, and not this.

## What went wrong on the way

- **Credits alone lowered commits under an even overload,** by 8%, and made a boss's bystanders four times slower. The old window for a hot object shrank with the host's whole delay, which had protected the host's own players by accident.
- **Letting the gateway ride out three seconds broke it.** Under three times the capacity, 52,000 tasks got in, and its resends doubled their work: 40% of the capacity committed. A limit of a second's work gave 98%, but the queue was still 2 s long four seconds later. Slower resends cured that.
- **A line of few players is short however far behind they are.** Sixty players sent twice what a cell could lend. None waited in a line for 150 ms, so none was refused, and their tasks waited 5 s at the gateway. A task that is three seconds old is now refused if a sweep finds it at the head of a line.
- **Reading all mail at once made a slow cell's turns a second long,** and its own players got one job in each. So their households never left, and an overloaded world with one slow node did not recover in 15 s. Hence the share by time.
- **We thought that one small letter as a reminder cost nothing.** In the first seconds of a slow cell with 39 peers, repeated letters were 30 to 40 a second, or nearly half of its thread. Its peers had not yet heard of its lag.
- **Strict order by age** among asks and a cell's own requests was not built. A visitor would hold its loans for the whole of a burst's 800 ms.

## Not done

- **Deadlines are still found by sweeps.** A heap would cost a push for each park in the calm, to save two passes over a few thousand jobs in a backlog. The dear part was that each sweep tended every pinned key. That now happens once in 20 µs for each key. Neither was measured.
- **There is not one queue.** Crowds, logins and the backlog of large values keep theirs.
- **Two credits for each peer are too many for a very slow cell.** With 39 peers they are two seconds of its work. See [the bug](bugs/one-slow-cell-holds-all-down.md).
- **The code is no shorter.** Admission, peers, the scheduler, waiting and watches had 3,222 lines and 55 constants without their tests, and had 3,269 and 44 after this. A mail still has `congested`, for objects that follow their slots, and `delay`, which nothing reads.
- No planted bug removes a rule of credits. Their guards are the tests in `peers/credits.rs` and the scenarios in `full_cells.rs`.
