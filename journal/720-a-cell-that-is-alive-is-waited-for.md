# A cell that is alive is waited for

## The problem

On 150 servers, 147,363 tasks were `unavailable` with no node down. Each burst was one cell without a working leader for 2.5 to 3 s, and other cells gave a cell up after 1.5 s.
In the larger one, a leader whose host stole over 40% of its time was deposed. Nobody led the next term. The same node won the one after, and took 2.0 s more to begin.

## Why it won, and why it took so long

The logs do not say, so this is from the code, and from the simulator.

- **It had everything on its side.** A deposed leader has the longest log, so anybody votes for it. It is the layout's first choice, so its timeout is the shortest. And it had not voted, while the clocks of those who had were held for their own election to end.
- **A winner begins once its first entry has committed.** Its followers lack the end of its log, so that takes a round trip to learn where theirs end, and at least one more to send the rest. The worst server's round trip was 668 ms. Nothing in that path waits for a timer.

So the start cannot be made quick on such a host. It must happen on another.

## The rules

| rule | where |
|---|---|
| Once a cell has been silent for 0.7 s, its replicas are asked when they last heard a majority. Its silence counts from then, but it is given up after five seconds in any case | `cell/src/replica/leaderless.rs`, `replica/src/company.rs` |
| A deposed leader that learns of a later term does not stand for three election timeouts. One that has only lost its majority stands last | `replica/src/deposal.rs` |
| A replica on a shunned node stands last, like a cold one | `Setting::rank` |
| A shunned winner that cannot take office makes way, like one that commits nothing. It used to forget its followers' fitness at each tick | `replica/src/steward.rs` |
| A thread that waits for a core is not excused | `node/src/replicas/watched.rs` |

All of them change only when somebody stands or gives up. No vote, roll or muster depends on them.

## On real processes

Five nodes and 600 players, on a busy machine, one run each.

| fault, for 2.5 s | before | now |
|---|---|---|
| A handler blocks | 110 tasks were `unavailable` in the first round | None in three rounds. The longest wait was 2.7 s, and about 120 tasks a round got `busy` |
| A leader's thread gets no core | It kept its lead in 4 rounds of 12, on 0.4 | It was replaced in all ten rounds, with no wait over 0.9 s |

Stopping a whole process for most of the time brought no slow election here, before or after. So that case rests on the simulator.

## What was not chosen

- **A longer silence for all.** A dead cell would hold up sessions for as long. The word of a majority carries its age, so one that dies during an election is still given up 1.5 s later.
- **Followers answer all mail that they pass on.** That was built first. It sent packets in every overload, where cells are only slow, and a probe reached only one replica at a time. One scenario of `surges.rs` had a task `unavailable` with it.
- **The leader's node answers probes with its excuse.** That covers no election, and asks the sick machine to speak.
- **No excuse for a thread that gets only part of a core.** If all machines were that busy, one slow handler would [depose every leader](bugs/slow-handler-deposes-every-leader.md) again.
- **A deposed leader always waits.** After a follower's short pause it may be the only one that can win.

## What it cost

- Tasks that need a cell which is alive and gets nothing done wait for up to five seconds, with their sessions.
- If the others' election fails for good just after it has begun, the old leader stands 0.9 s later. A shunned node that alone can win stands up to 0.2 s later.

## Tests

Three scenarios of `sick_leaders.rs` fail without these rules: an excused leader, an election and a first commit that take 2.5 s, and a leader that wakes during the election. The fourth guards the 1.5 s.

## What is left

A leader that answers, but has committed nothing for 2.4 s, is still given up. Its followers' disks may hang, which is as good as a lost majority.
