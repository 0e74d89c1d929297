# Twelve servers

## The questions

1. On twelve servers of 8 cores, does spread `peak` hold 120,000 tasks a second with nobody refused after 5 s, and a p99 of at most twice [the floor's](155-the-floor.md)?
2. Does it commit no less when it is offered 240,000?
3. With 92b0118b the round trip between such servers rose from 5 ms to 20 as they sent more. Is that our queues, or the network?

One machine cannot answer them. It committed 166,000 a second at most with 92b0118b, its nodes share one disk, and its round trip [stayed under 7 ms](360-what-a-task-costs-outside-its-leader.md#the-stretches-of-a-round-trip) even in an overload.
The first two name twelve servers, so that is the smallest cluster, and the third needs no cluster of its own.

## The answers

1. **No.** They commit 120,000, and refuse nobody in the timed part. But the p99 was 2.6 and 2.7 times the floor's. All players start at once: in one run the last refusal came in the fourth second, and in the other 586 came after the fifth.
2. **Yes.** Offered 240,000 they committed 227,000 and 220,000, where 92b0118b had 111,000. They do not hold that load.
3. **It is the network and the hosts.** The rise to 20 ms did not come back, so its cause is not shown.

## Every run

Twelve rented servers of 8 cores and twelve loaders of 6, by `bench/fleet/run.py`, with `--placement even` and etcd on the first server. The network is a tunnel, which took about 0.6 of a core on each server. Processors may differ between servers.
Each run has a fresh world, and is timed for 30 s after 15. They are in the order in which they were made. All of Unzoned's passed the shrunken check and the audit. No build had link-time optimisation. The cluster took 42 core-hours.

| offered | build | seed | committed | p50 / p99 ms | refused | CPU µs | waited | packets, writes | round trip, sync, commit, ms | stolen %: mean, worst |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 120,000 | 6d194780 | 1 | 119,918 | 29 / 250 | 0 | 149 | 38% | 1.12, 0.69 | 6.7, 0.6, 7.3 | 14, 38 |
| | the floor | | 120,003 | 7 / 98 | | | | | | 14, 38 |
| 240,000 | 6d194780 | 1 | 227,040 | overloaded | 900,662 | 126 | 46% | 0.97, 0.38 | 6.6, 1.0, 12.9 | 10, 27 |
| | the floor | | 240,016 | 10 / 707 | | | | | | 16, 51 |
| 120,000 | 6d194780 | 2 | 120,002 | 31 / 171 | 0 | 148 | 38% | 1.02, 0.65 | 6.9, 0.6, 7.9 | 14, 33 |
| | the floor | | 120,006 | 7 / 63 | | | | | | 13, 49 |
| | 6fc2ca1e | 2 | 122,740 | 56 / ∞ | 165,415 | 150 | 36% | 1.58, 0.69 | 7.4, 0.7, 7.3 | 15, 42 |
| 240,000 | 6d194780 | 2 | 219,902 | overloaded | 1,063,164 | 125 | 47% | 0.91, 0.33 | 8.9, 1.1, 14.1 | 14, 39 |
| | the floor | | 240,128 | 11 / 282 | | | | | | 14, 54 |

6fc2ca1e is from before credits, anchors and balancing by time. It refused tasks in every one of its 45 seconds, and its 122,740 includes a backlog. The two runs of 6d194780 at that load refused 74,287 and 4,852 as they started.

## Where the round trip goes

Beside every run, a small program at real-time priority sent one byte to the next server and back, twenty times a second. It has none of our queues. In ms:

| | its mean | its median | our round trip | handoff | outbox | reader | inbox |
|---|--:|--:|--:|--:|--:|--:|--:|
| before any players | 4.5 | 3.0 | | | | | |
| the floor, 120,000 | 4.9, 4.3 | 2.6, 2.4 | | | | | |
| the floor, 240,000 | 9.7, 6.5 | 3.6, 3.5 | | | | | |
| 6d194780, 120,000 | 6.5, 7.1 | 4.6, 5.5 | 6.7, 6.9 | 0.3 | 0.1 | 0.2, 0.3 | 0.2 |
| 6d194780, 240,000 | 6.0, 7.2 | 4.8, 5.0 | 6.6, 8.9 | 0.5, 0.6 | 0.1, 0.2 | 0.4, 0.5 | 0.7, 0.8 |

Our queues are 0.6 to 1.4 ms of a round trip. From a server with under 5% stolen the byte took 3 to 5 ms, and from one with over 20% it took 7 to 15.
**Our traffic does slow the tunnel:** the byte's median is 2 to 3 ms longer beside us than beside the floor. At 120,000 a pair of nodes has 1.2 writes in 2 ms, so [one for each beat](360-what-a-task-costs-outside-its-leader.md#what-was-tried) would save a sixth of them at most. We did not find whether writes or bytes are the cause.

## What limits it

- **At 120,000 no thread is full.** Every leader was 51 to 62% busy, at 4,000 to 16,000 tasks a second, so balancing by time works. With 6fc2ca1e the two worst hosts' leaders were 88 and 96% busy.
- **38% of tasks wait for another cell,** where 16% must. On six nodes it was 23 to 25% before anchors. We did not find why. Only 68% came in at their cell's node.
- In the slowest 1%, about half of the time is spent behind the player's own earlier task. The p99 of single seconds ranged from 63 to 561 ms.
- **At 240,000 the leaders are full:** 79 to 98% busy, at 8,000 to 27,000 tasks a second. Players are not told to move in an overload, so nine tenths of tasks were forwarded. Refusals had fallen to 9,000 and 33,000 a second by the end.

| µs a task | replicas | gateways | log | reading links | writing | filing | checkpoints |
|---|--:|--:|--:|--:|--:|--:|--:|
| 120,000 | 66 | 18 | 18 | 14 | 12 | 7 | 3 |
| 240,000 offered | 51 | 17 | 9 | 8 | 7 | 7 | 5 |

The lanes and the small threads are left out. A disk that syncs in 0.6 ms syncs more often, which is probably why the log costs twice what it does on one machine.
