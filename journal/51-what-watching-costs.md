# What watching costs, and what the simulator found in it

## `crowd`

Six nodes and all players on one 32-core machine that other work was using too, with data in memory (tmpfs), so syncs cost nothing.
As many accounts as players, 10 s of warm-up and 15 s timed, seed 1. One run each, on 2bf198f. Times are p50 / p99 in ms, from the task's `t`.

| players | scenario | tasks | ship to watcher | boss to watchers | chat | CPU µs a task | within the tick |
|--:|---|--:|--:|--:|--:|--:|---|
| 6,000 | `peak` | 5.2 / 15.6 | | | | 263 | yes |
| 6,000 | `crowd` | 5.6 / 17.7 | 12.6 / 56.0 | 32.9 / 60.9 | 24.5 / 63.3 | 318 | yes |
| 12,000 | `crowd` | 6.5 / 20.9 | 13.4 / 57.4 | 33.2 / 62.0 | 27.4 / 61.1 | 187 | yes |
| 20,000 | `crowd` | 11.0 / 43.6 | 18.8 / 69.6 | 40.9 / 80.8 | 34.2 / 76.5 | 184 | no |
| 20,000 | `peak` | 12.0 / refused | | | | 142 | no |

At 20,000 players, 99% of changes were seen within 100 ms, and watchers got 73,675 values a second. The tasks' p99 was 47 ms in the worst window, but
the run missed the tick for some kind of task. `peak` missed it by more a minute later, so these runs say more of the machine than of the difference. An earlier pair
at 6,000 players, under a load average of 35 to 60, was far outside the tick in both scenarios, and still passed its checks.

The p99 to a watcher is about a tick above the task's median: that is a change which comes just after its object was shown.

A change counts once for each of its watchers, so the boss would be nine tenths of any combined figure. The report keeps ships and boss apart, and both must pass.

## The crowd at full size

With real syncs, 20,000 players had a p99 of 80 ms, and 10,000 had 97. We took that to rule out a lack of CPU, and were wrong: there were two causes. The smaller run's was the load generator, which counted
tasks and not pushes when it chose its threads. With five its p99 was 66 and 180 ms, and with eight 23.

The larger run fills the machine. A profile, taken while it was overloaded, had no peak to remove: the publisher took 3.6 µs of a task, and the gateways' writes to sockets 20, since a task now makes two. We tried:

| | p99 of tasks, ms |
|---|--:|
| as it is | 77, 63, 60, 171, and two runs that were overloaded |
| three cells a node, and not two | 115 |
| gateways gather for 2.5 ms, and not 1 | 50 |
| the same, growing with the connections (1bc3007) | 68, 76, and one that was overloaded |

The 50 was luck. The longer round saved `peak` about 5% of its CPU, on another machine, and added 2 ms to its median, so we took it out. Not tried: showing a change in the same entry as the answer that made it,
so that the two share a write.

## The simulator

Three of the first 5,000 seeds with watchers failed. None showed a wrong value. In each a watch never began. We traced two, both in cells with room for one job.

- **A route was doubted though the cell had answered.** A rule that got `busy` was asked again a second later, and that counted as silence. So each new copy went to the
  next replica, which was dead, and the feed's own resend mended the route just in time for the next doubt. Any answer now counts as a sign of life.
- **Asking again shut out asking at all.** A connection has eight asks under way at most, and they were taken in the order of their keys. With rules that were due again
  and again, the last keys never had a turn. The longest due now goes first.

After both fixes, those seeds passed, as did 6,000 from 500,000,000 and 2,000 with hooks from 1,500,000,000.

The planted bug `push-before-commit` at first escaped 400 seeds. A leader that cannot commit stops pushing after four entries, which hid it, and a lost task is sent
again and may land in the same place of its list. The bug now ignores that limit too, and the checker also refuses anything new on the smaller side of a split. It
fails 4 seeds of 400. `show-while-lent` failed 6 of 200.
