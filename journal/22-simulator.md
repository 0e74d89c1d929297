# The simulator, and what it found

The cell, the gateway, the client and the planner do no I/O, so that whole clusters can run on one thread from a seed.
`testing/sim/README.md` says how to use that. This entry is about the choices in it.

## Lists that report only their end

A checker has to know the order of writes. Searching for one is far too slow for 100,000 runs, so every object in the
simulated game is a list of the marks of its writers, as in Elle. Returning whole lists would make a hot key quadratic, so a
read reports the length and the last two marks. Overlapping windows give the same order, and the audit at the end reads
each list whole. Real time enters the graph as a chain of instants, which takes linearly many edges.

Gold, deleted objects and large values do not fit in lists. The handlers check those themselves, and refuse with a code that
no client may ever hear. An attempt on a deposed leader may see nonsense without harm, so only what reaches a client counts.

We wrote these checkers, where we might have used one, because they must also judge rejections, ids, session order and `busy`.

## Each seed is a different test

A seed draws its cluster, its limits, and a few kinds of task and of fault. Faults often wait for one of the cell's counters to
move, and then hit that node. The first 2,000 seeds reached every counter but two: shedding needs more than 1,000 tasks a second
in one cell, and the production client never repeats a task on one connection. One seed in a hundred now has a crowd, and
players sometimes repeat themselves. In seeds 0 to 4,999 every counter was reached.

Those 5,000 seeds ran 3.7 million tasks in 18 simulated hours. A seed takes 0.14 s of CPU, over seeds 30,000 to 37,999.

## Can it fail?

Seeds among the first 300 that fail with each bug planted:

| bug | at first | with amnesia and the censor |
|---|--:|--:|
| `reply-before-sync` | 7 | 8 |
| `read-without-confirming` | 17 | 9 |
| `take-transfer-twice` | 249 | 249 |
| `skip-recall` | 44 | 40 |
| `vote-from-old-disk` | 2 | 17 |

An old disk does harm only if a follower lags, another forgets, and the leader dies, all within a moment. Independent faults
seldom line up so, and "amnesia" now does the three together.

We also took rules out by hand, and that was humbling. Without the wait for a settled move, or without the muster's floor, none of
600 seeds failed for that reason, and neither did the scenarios written for them. The keep scenario had too few cells for an object
to come round, and a resend slipped past the held message by way of another replica. The scenarios now fail when those rules are
taken out, as they do without the summons, the check for a moved cell, the doubting of a dead route, the receipt on commit, or the
write in a resume. Random seeds alone did not guard the first two rules, until [later](26-covering-the-fast-paths.md). A scenario proves nothing until it has been seen to fail.

## What it found

`bugs.md` has each one. None gave a wrong answer, apart from the `busy` below: they were panics, and cells or objects that
stayed out of reach. Most came from the demand for progress, and three from its strictest part, that no task may be
`unavailable` once the faults have stopped. Allowing the audit to retry, as we nearly did, would have hidden them. The worst
was a home that passed every want to a dead node for ever. It needed only one node down and one election.

One of our own fixes, not standing for election during an install, caused a stall that seed 513 found.

A fix changes the packets, and so the course of every seed. That a failed seed passes afterwards is therefore weak evidence,
and the bugs that could be staged have scenarios too.

## `busy` and repeated packets

Once players began to give up on a task after `busy`, about one seed in 2,000 showed such a task running. In the one that we traced,
the network had repeated a request, and the cell had refused one arrival and admitted the other. Real links never repeat a packet.

We could have declared that `busy` relies on that, and had the history count the network's copy as one more. That would have
loosened a check to pass it. Instead each packet of requests is now for one leader, which takes it once, and the check stands.

## A false alarm

In seed 36661, as the code then was, a read that began while a disk was slow was still under way during the audit, so a task was
`unavailable` "after the faults". The calm now waits for such reads, and no longer: `bugs.md` has the review.
