# Credits on a long round trip, a storm's visitors, and a backlog at the door

## The problem

A spread `boss` was at the edge on one machine. On rented servers, whose round trip is 10 to 20 ms and whose hosts stall, the slowest tasks took seconds while leaders had time to spare. After a surge, the tick was not back for 8 s.

Unless it says otherwise, a figure is one run of `cells --waits --counted --shrunk` on 2786ff00, with the switches of [this patch](520-trials.patch). Such a run repeats exactly, but runs with stalls are chaotic, so a fifth either way says little.

## Who waits for seconds

Twelve cells and 4,000 players, with `--cpu-scale 9 --round-trip-ms 20 --pauses-per-s 2 --pause-ms 80`, have threads that are 60% busy and a p99 of 2.1 s. Without the stalls it is 0.33 s.
The slowest tasks spend most of their time **behind their session's earlier tasks.** A session's crossings are serial, and each takes three round trips or more. We sampled what the first tasks were waiting for:

| share of all waiting | for |
|--:|---|
| 27% | a sector that is lent, because somebody is sailing between it and another cell's |
| 9% | another cell's ship |
| 8% | a bid's copy of `house`, or its own session, which it had let go of after 250 ms |
| 5% | a seller |
| under 2% | a credit |

A lent sector is away for two commits and a round trip, so a stall of the borrower stops fifty players of another cell. **No rule of admission cures that,** and at 10 ms or more a crossing cannot be within the tick.
On the rented servers, the slowest tasks were queued for a thread for under 1 ms in three runs, and up to 21 in a fourth. Raiders were the slowest, since they cross six times a second.

## What each change gained

| change | where | before | after |
|---|---|--:|--:|
| [Credits cover the round trip, and go out in order](bugs/credits-cap-a-far-cell.md) | 5 cells, 60,000 a second, 18 ms, three stalls of 55 ms a second: p99 | 1,240 | 958 |
| | `boss`, 7,000 players, its thread 91% busy: p99 | 46 | 34 |
| | `boss` overloaded, at 16 ms: participants' answers a second | 30,600 | 38,900 with the first half alone |
| A job keeps its pins for 25 commits, up to 750 ms. Tried as 1 s | 12 cells, 16 ms, stalls: p99 | 1,856 | 1,499 |
| | the 5 cells, as 600 ms and with the tie below | 958 | 935 |
| A cell in a storm sends a visitor's later tasks home untried, if they have another name | `boss` overloaded, 8,000 players: participants' answers a second | 31,700 | 35,000 |
| | `boss` at 14 ms: bytes logged for each task, and p99 | 708, 176 | 565, 159 |
| | `boss` with its thread 91% busy: p99 | 34 | 40 |
| [The gateway sees a backlog, and refuses its owners](bugs/prompt-answers-hide-a-backlog.md) | three times the capacity, with `--give-up-ms 300` | 77,000 unanswered 4 s after it | within the tick 2 s after it |

The first half of the first change was harmful alone. Bystanders' p99 rose from 376 ms to 1,747, since raiders who had just come took the credits from the lines. With both halves it was 432, in a shorter run.
With a round trip of 2 ms, an overloaded boss's bystanders had a p99 of 50 to 55 ms with every combination.

A raider who is behind brings several tasks, and the boss's cell used to try the next, find that it lacked a sector, and send it home as a visit. So falling behind made more work for the one thread that was full.

`auction` and `thrash` hold their rates in the model, at `--cpu-scale 0.6`. Their p99 is 23 ms, or 175 and 190 with a round trip of 14 ms.

## The words of 0.3

| it said | since credits | now |
|---|---|---|
| A hot object's tasks get `busy` after 200 ms | After 800, if they came from another cell | After 200, while their host says that it is in a storm |
| Tasks get `busy` for a cell that is 150 ms behind | After 800 ms in line | At once, if credits have not protected it and others have room |
| Bystanders are slowed a little, and recovery takes a few seconds | Not measured | See below |

Other queues still ride out 800 ms for three seconds. A cold start of 10,000 players has nobody refused that way. It had 488 refused with 200 ms for every hot object's line, and 6,229 with 150 ms for the other lines too.

## On real nodes

`bench/spread.py`, with six nodes, few offline accounts, and 6 to 10 s of warm-up. The 32 cores were shared with builds at a lower priority, so tails are noisy. Every run passed its check.
a7fd62b3 has all of the above, **and the same day's work on placement, commits and sending,** so this singles out nothing.

| | 2786ff00 | a7fd62b3 |
|---|---|---|
| `boss`, 10,000 players, 8 s: p99, ms | overloaded twice | 46, overloaded, 68 |
| its refusals, none of them a bystander's | 16,982; 26,370 | 0; 27,170; 0 |
| bystanders' p99, which is about 30 before the storm | 57, 127 | 37, 69, 42 |
| `auction`: p99, and refusals | overloaded, 8,220 | overloaded, 84,637; 378, 2,506 |
| `thrash`: p99 | not run | 57 |
| 480,000 a second for 18 s: commits a second | 106,000 | 142,000 |
| refusals end after, and the p99 is first within the tick after | 4 s, 8 s | 2 s, 3 s |

- **The boss is still at the edge, and the auction is beyond it.** No run was within the tick for every kind of task. Credits no longer hold the hot cell back, so what is left is the cost of a visit.
- The surge's older run was already late in its warm-up. The newer had one more late second, the fifth. Offered 160,000 a second, the newer build committed 145,000 and was overloaded, so the surge commits about its capacity. We did not find that more exactly.
- An earlier run of 2786ff00 collapsed before its storm, with 22% of the machine's time stolen and syncs of 160 ms. It is not in the table.
- On three nodes, `overload bystanders` refused no bystander in four runs, whose p99 was 16 to 31 ms.

## What failed

- **No rest between loans, or a rest three times as long.** The p99 under stalls went from 1.9 s to 4.2 and to 2.7.
- **Sending tasks early for longer,** with 400 ms of patience behind an earlier one: 3.4 s. Sending none early changed nothing that we could see.
- **Four times fewer resends, twelve entries in flight, and letting a visitor win the tie with its own copy at home** each changed nothing that we could see.
- **Running the jobs that are boarding before any other sets out, and a new age for each task.** Both were meant for bystanders who need a raider's ship. Their p99 went from 53 ms to 51.
- **A memory of overload in the gateway's limit, and slower growth of it.** The surge ended just as it did without.

## Not done

- **The leader has more lines, not fewer.** One rule is gone: the refusal of jobs that had gathered a hot object, once their cell was 75 ms behind. Its test passes without it. It never fired in the model's overloaded storms, and fired wrongly after a stall.
  But it was probably what refused 9,293 bids in the older build's real `auction`, and the real runs above still had it.
- Crowds keep their queue, since credits do nothing for a storm within one cell. The queues of logins and of large values, and `congested`, were not tried without.
- A session's later tasks fetch nothing while an earlier one waits. About a third of the waiting could overlap that way, but others would wait longer for what it holds.
- [A bid that needs a very slow cell](bugs/one-slow-cell-holds-all-down.md#what-is-left) can still go a second without a word.
