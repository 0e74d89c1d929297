# What a task costs outside its leader

**The problem.** A task of spread `peak` cost 110 to 180 µs, and should cost 80. The leaders' threads had about a third. Nobody had divided up the rest.

All runs are `bench/spread.py peak` on one 32-core virtual machine: six nodes, delays of 2 and 1 ms, 100,000 tasks a second, no link-time optimisation, and the cells of 6fc2ca1e. Each run that finished passed its shrunken check and its audit.
**The host stole from 0 to 28% of the time, and that decided more than any change did.** Two runs of ten timed out for it. So in the second series the variants took turns within each run, for two seconds each.
The switches and the driver are in [360-trials.patch](360-trials.patch).

## Where it goes, and the roofline

One run with 0.2% stolen. Wake-ups are one node's in a beat of 2 ms, which holds 33 tasks.

| threads | µs a task | wake-ups | the least that we see a way to, at 250,000 a second |
|---|--:|--:|---|
| leaders | 40 | 1.2 | |
| their lanes | 24.5 | 5.2 | |
| gateways | 25 | 0.9 | 18, as when packed. The players' TCP alone is [10 or 11](155-the-floor.md) |
| followers, and filing | 13 | 3.5 | 4: two copies of 600 bytes, and six misses of the cache in the books |
| reading other nodes | 11.3 | 5.9 | 3 |
| writing to them | 12.7 | 4.7 | 3 |
| the log | 8.6 | 4.5 | 3.5: one sync a beat |
| the simulated network | 5.8 | 5.2 | 2.5. A real cluster has none |
| checkpoints and warming | 5.7 | 0.3 | 5 |
| handshakes of players who move | 4 | 1.7 | 4 |
| all | 152 | 33 | 43 outside the leaders and their lanes, against 87 here |

The last column is arithmetic. **A wake-up costs about 25 µs on this machine,** with the waker's interrupt and the sleeper's cold caches: the simulated network's thread does little else, and takes 37 for each.
Wake-ups go by the beat and not by the task, so they are a sixth of a task here, and 10 µs at 250,000. At 60,000 a second the log took 15 µs.
So most of the way from 87 to 43 is more tasks in a beat, and that takes a cheaper leader. No thread outside it has a function of ours above 6%.

## What was tried

| | µs a task | what else | |
|---|---|---|---|
| A busy leader's sending thread makes all its writes. It used to wake a third thread for most links | writing: 12.1 to 12.7 in three runs, and 8.7 to 9.7 in three | the outbox's wait fell from 0.15 ms to 0.10 | **kept** |
| A leader sleeps through its own sync, and through acknowledgements that commit nothing | none that shows | | dropped |
| A leader that beats always leaves its sending to the other thread | none | | dropped |
| A busy leader writes its appends itself, ahead of its mail | 172 against 175, 170 against 174 | a commit took 6.8 ms against 7.0, and 11.7 against 11.7 | dropped |
| **One turn in a beat,** and so about one write for each pair of nodes | links 23 against 25.5 and 26.5 | 1.2 writes for each pair and beat, against 1.55. **The median was 36 ms against 22 to 28** | dropped |
| A leader's own append waits up to 2 ms for company | none | commits: 6.9 against 7.0, 11.4 against 11.7 | dropped |
| No zeros ahead of the log's end | none | a sync took 2.22 ms against 1.95, 3.21 against 3.12, 3.79 against 3.48 | dropped |
| `fallocate` in their place | none | 2.18 against 1.95, 3.30 against 3.12 | dropped |
| Players do not move, and their tasks are forwarded | 154 against 154 to 157 | 0.66 packets a task against 0.45 | moves stay |
| No lanes: the leader runs every handler | **148 to 157 against 170 to 175** | commits took 0.7 to 5.6 ms less. But the leader was about 87% busy, and tasks were refused in some turns | see below |
| One lane beside the leader | 153 against 170 | likewise | |

The rows down to "one turn", but for the appends, compare separate runs, of which that one had 13% stolen. The three runs of the first row also had some of the next rows' changes. The others took turns.

**Wrong guesses.** We expected a leader's four turns in a beat to be worth cutting. But at this load it sleeps once in a beat, so there is no wake-up to save. We also expected many packets for each pair of nodes.
There were 1.6 writes, since a leader's mail already shares a write with its appends. To get to one, a letter must wait for the beat after its commit, and a slow task has several letters in a row.

**Lanes take 33 µs to relieve the leader of 11,** when a batch has 30 tasks. At 60,000 a second they are seldom called, and take 8.6. So a lane is now called only for more work.

**A move takes 330 µs of the door and a greeter,** in four wake-ups. Forwarding takes about as much, so moves stay for [their 3 ms](181-moves-still-pay.md). This was one run, without TLS. With TLS [the greeters took 11 µs a task](226-longer-rounds.md), so `--no-player-moves` should then be the cheaper.

## The stretches of a round trip

A node now times a packet's four waits, for good: see [monitoring](../docs/operate/monitoring.md#metrics). Means in ms, of which 2 of the round trip are simulated:

| stolen | round trip | handoff | outbox | reader | inbox |
|--:|--:|--:|--:|--:|--:|
| 0.2% | 2.63 | 0.24 | 0.14 | 0.13 | 0.19 |
| 4% | 2.88 | 0.32 | 0.17 | 0.21 | 0.29 |
| 18%, overloaded | 4.70 | 0.53 | 0.28 | 0.62 | 0.65 |
| 28%, overloaded | 6.55 | 1.50 | 0.29 | 1.18 | 1.47 |

Twice the outbox and the reader are most of what is over 2 ms, and they follow the stolen time. One machine never showed 20 ms, so [twelve were asked](362-twelve-servers.md).
