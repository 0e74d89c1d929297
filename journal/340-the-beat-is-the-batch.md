# The beat is the batch, and what a task really costs its leader

## The problem

A spread leader was full at 10,000 to 20,000 tasks a second. Visitors ran as their letters were taken, in batches of one mail and on one thread. Woken jobs and remote reads ran one by one, with no prefetch.
We believed that the cost was misses of the cache, and that one batch for each beat, one prefetch and one table would take a third off.

**They did not.** This page has what was built, and what the instruments then showed.

## What was built

| step | what went |
|---|---|
| A visitor's letter is entered in the books as it comes. The visitor waits like any job, and its *luggage* is safe from recalls until it has run. What it alone has needed goes back in one letter, by `Op::ReturnTogether` | Hosting: loans that were not on the books yet, with the rule that nothing else may be logged meanwhile. No mail has to wait whole behind a visitor, so [credits](350-credits-between-cells.md) need one queue |
| Woken jobs, visitors and reads *board*, without pins, and run with the beat's requests. So visitors get lanes | `run_now`, and parking a job only to wait for a batch |
| A job's first run is on the snapshot even if its task is contended, so that its loans are decoded outside the turn | |
| The books' tables are flat: one line of places, and one piece of records. A lookup can be begun ahead | Two pointers in each lookup, and two more for a title |
| All of a turn's mail, a lane's missing objects, gifts and the replay's moves are prefetched together | |
| A row knows that it is neither lent nor copied | Two of three lookups, for nearly every use of an object |
| The broker drops a key that nobody wants before it looks at anything else | |

The books can still replay `Op::Host`, since logs of format 8 have it.

## What each gained

Callgrind, `cells --scenario peak --players 4000 --cells 3 --warm-up 4 --seconds 2 --shrunk`, counting the leaders' work in the timed part. One run each, and it repeats.

| | instructions a task | misses of a 32 KB cache of code | of a 4 MB cache | log bytes |
|---|--:|--:|--:|--:|
| before, 6fc2ca1e | 69,100 | 2,430 | 112 | 724 |
| one batch, flat tables and prefetches, 174bf0d8 | 73,800 | 2,340 | 118 | 746 |
| cheaper prefetches, the right in the row, quicker dice, and credits, b0510438 | 69,500 | 2,280 | 118 | 746 |

The last row's parts: the dice 1,500, the broker 2,100, and about 1,000 for lookups. Callgrind does not model a prefetch, so it shows what that costs, about 2,000, and not what it saves.
Two runs side by side on a crowded machine took the same number of samples, within 3%. On real nodes, in runs that were not in turn, the cells' threads took 42 µs a task after, and the leaders' alone 40 before. **So there is no gain in `peak` that we can measure.**
The step stays because it removes a rule, and lets a boss's visitors use lanes. A visit logs its keys three times, which is the 3% more log.

## Where 70,000 instructions go

| thousands | | on which thread, with lanes |
|--:|---|---|
| 13.8 | handlers, with decoding and the attempts in vain | lanes |
| 9 | round them: the session, the dice, the reply | lanes |
| 6 | reading the requests, and prefetching | lanes |
| 7.5 | comparing and encoding what was written | lanes |
| 5.4 | samples for placement, at one for each task | the leader's |
| 5.8 | taking mail | the leader's |
| 5 | entering committed entries in the second books | the leader's |
| 4.8 | finding where a task that lacks an object should run | the leader's |
| 3.4 | lending and returning | the leader's |
| 5 | packets, Raft and sealing | the leader's, and its sender |

No function has over 2%, but for `memcpy`. **The roofline is not a count of misses.** 70 misses that are no part of a long copy take 7 to 14 µs, and 70,000 instructions at one a cycle take 20.
A task runs through 150 KB of code, so nearly every line of it comes from the second cache. To halve the cost takes half the instructions, in ten places.

## Lanes

Real nodes, `bench/spread.py peak --warm-up 8 --seconds 10`, two runs each. The host was not quiet, so only the CPU is worth reading. In µs a task:

| a thread for each | lanes from | also | cells' threads | lanes' threads | all | caught up after the cold start |
|--:|--:|---|--:|--:|--:|---|
| 200 µs of work | 600 µs a beat | | 42, 42 | 20, 13 | 143, 136 | both |
| 200 | 600 | code in huge pages | 45, 46 | 23, 24 | 150, 160 | both |
| 400 | 900 | a quarter of the samples | 52, 47 | 24, under 7 | 148, 136 | one |
| 400 | 900 | those, and huge pages | 48, 61 | under 7, 17 | 136, 150 | one |
| 400 | 900 | those samples, and mail read once a beat | 48, 49 | 25, 25 | 149, 165 | neither |
| **400** | **600** | the same | 45, 48 | 7, 9 | 139, 140 | both |

A thread takes 25 µs to wake, and then has none of the objects in its cache. So lanes spend about three microseconds for each that they save the leader, and a thread is now called for 400 µs of work.
To begin later left the cold start behind. Huge pages for the code, and mail read once a beat, gained nothing. [The patch](340-knobs-and-huge-pages.patch) has them all.

## What we did not build, and why

- **Loans and copies in the cache's table.** Those two tables stay in the processor's cache. A visitor's three rows would each miss in the large one, to save a lookup that the right in the row already saves.
- **The leader's replay from a copy of its own books.** Each copy makes the next change to a piece copy 4 KB, which costs about what the replay does.
- **The replay on the filing thread.** It would take 7% off the leader's thread. But the replica reads those books at each turn, and would need a rule for a filing that never runs. It is the largest single step left.
- **Routing every task by its arguments.** It would save 3%, in lanes, and would fetch objects for tasks that a handler rejects first.
