# Fuzzing, and overload on real processes

## Fuzzing

Targets are plain functions in a crate of the workspace, so they cannot rot: the tests run them on stable, and fail if a
target understands none of its seeds. One libFuzzer program serves them all. It has an allocator with a limit, because a
reservation that is never touched does not show in resident memory, and two of the three findings were of that kind.

We expected trouble in the players' frames, and found none. It was in the engines, in fields that they read before any
checksum. The fixed mutations on stable found nothing. Coverage found three bugs within minutes, and missed two that we saw by
reading: one needs two fields changed together, and the other hundreds of repeated zstd blocks. `testing/fuzz/README.md` has the figures.

## Overload

The gateway had held 100% of capacity against a model of a cell. Real cells collapsed. These are three runs each on an
otherwise idle machine of 32 cores, with polite players at ten times capacity.

| | commits before | elections in 6 s | after the load fell | commits now | elections now |
|---|--:|--:|---|--:|--:|
| one hot cell | 101 to 103% | 0 | recovered | 98 to 100% | 0 |
| 0.8 ms handlers on all cells | 26 to 35% | 15 to 20 | collapsed, with hundreds of players lost | 100 to 101% | 0 |
| 16 ms handlers | 70 to 88% | 7 to 10 | answers took seconds | 99 to 100% | 0 |

A leader ran 64 jobs of up to 64 tasks between two looks at Raft. What we changed:

1. **A stopwatch.** A count cannot bound time, and a count that adapts is wrong when handlers suddenly turn slow. So the
   driver lends the replica a clock, which only cuts batches. The simulator lends half of its replicas one that runs fast.
2. **Refusing at the head of the queue.** The door closes only once the first job is 30 ms old. By then a burst has let in
   seconds of work.
3. **Fewer than eight ready jobs are no queue.** A 16 ms handler makes everything wait longer than the limits, even at half load.
4. **Answering a merged copy.** With the first three, 1% of tasks took 8 s. Two copies of a request had been merged, the
   gateway never heard of the first, and so could not pass on any `busy`. The 99th percentile fell from 7.8 s to 0.5 s.

## Cheap tasks on one core

Cheap tasks on nodes that share one core commit 31 to 85% of capacity, and `busy` takes seconds. **These changes seem to have
made that worse:** 9,000 to 19,000 commits a second, against 14,000 to 46,000 before, though at a higher offered load, since the
benchmark had gained a warm-up. Refusing at the head was part of it. It threw away jobs that had only waited for the core, and
commits fell as low as 5%, so it now applies only after four slices in a row have run out.

We had three guesses about the rest: gateways that refuse 200,000 tasks a second take the core from the cells;
slices are timed by the wall, so a thread that is often preempted makes tiny batches; and tasks in this scenario wait for loans
until their objects have moved, which is slow, as the capacity's rise from 22,000 to 96,000 within one run suggests.

A profile bore out the first. Gateways took 56% of the core, half of it in the kernel, and no function had 4%: there was no one
thing to make cheaper. Over nine in ten refusals were of tasks behind one that had been refused already. And 900 players made only
2,407 requests in a whole rude phase, which points to very long rounds: each read 8 KiB from every connection before it saw to any answer.

These are single runs on a machine with a load average of 18 to 35. The capacity that each found sets its load, so they are rough.

| | capacity | commits: polite, rude | commits take, 1 to 4 s after the rude phase |
|---|--:|--:|--:|
| as it was | 26,937 and 45,471 | 178%, 64% and 6%, 48% | 37 ms and 4.4 s |
| a slow lane for refused connections, resting three times as long as it works | 68,083 | 22%, 34% | 16 s |
| the lane without rests, 512 messages a round | 56,633 | 77%, 51% | 13 s |
| no lane, but `retry_after_ms` grows above 20,000 refusals a second | 20,460 and 9,085 | 26%, 116% and 16%, 434% | 11 ms and 8 ms |
| **the lane with 2,048 a round, and a pause that grows above 5,000** | 85,122 and 72,164 | 83%, 68% and 93%, 68% | 5.9 s in both |
| the same, emptying one connection at a time | 67,142 | 46%, 47% | 12 s |

The fourth row says little: its nodes got under half of their core, and its load was a fraction of the others'.

We expected that not reading would make TCP push back. It does not, soon enough: a player here sends some 50 KB a second, and the
sockets hold megabytes. What is not read is only refused later, so resting the lane made everything worse. Polite players send
less only if they hear `busy` again before their pause is over. So the pause must outlast a lap of the lane, which is probably why
longer turns failed too.

## What still fails

Rude players get 68% of capacity, `busy` takes one to two seconds, and the backlog outlasts the overload by many seconds, longer
than it did. We kept the change for its commits. To meet the rest, a refusal would have to be about ten times cheaper, or one `busy`
would have to answer for a run of tasks, or a node would have to hang up on those who ignore it. The last two change the protocol.
