# Seeing inside, without paying for it

## The problem

An operator needs to know which tasks are slow and what they waited for, which objects are hot, and what one of them holds. It may cost
3% of the throughput, must work at 400 nodes, and is needed most when some of them are dead.

## Where the figures are gathered

| | while nobody looks | when a node dies |
|---|---|---|
| Nodes send their figures to the planner, or to etcd | all pay, always | the one that matters may be the one that died |
| The browser asks every node | nothing | fine, but it needs 400 connections, certificates and passwords |
| **Each node keeps its own ten minutes, and whichever is asked gathers them** | nothing is sent | its share of the history goes with it |

We built only the third. Latencies are counted in 23 fixed buckets, and not with `hdrhistogram`, because Prometheus wants fixed buckets
anyway, and the same few numbers can then be added over nodes. The price is that a percentile is an estimate within its bucket.

A real node's digest was 11 kB at 17,500 tasks a second. We copied one to 400 nodes and 1,600 cells, and timed the gatherer without the
network, on a busy machine and in a debug build:

| | read | time | sent to the browser |
|---|---|---|---|
| The first round, with all ten minutes of history | 59 MB | 477 ms | 411 kB, or 31 kB compressed |
| Each later round | 4.6 MB | 34 ms | the same |

The copies are alike, so a real overview will compress less. No cluster of that size has been run.

## What a leader notes

Nothing new is counted for each object. Placement already knows which are heavy and how often each was lent, and the diary ranks those once a second.
Placement knows nothing below 20 uses a second, which would leave a new game's table empty, so the first 128 uses of each second are candidates too.

For each task there is one lookup, of its name. Only the slowest and the most retried of each name are kept, so a task is two comparisons and
seldom a copy. A name gets a column only once the game has recognised it, or any player could fill the table and the metrics with names.

`bench/observing.py` plays `peak` watched and unwatched by turns. On a machine that was busy with other work it showed nothing: 237 µs for each task against 242, with
runs from 198 to 319. So we profiled a watched cluster instead, at 17,500 tasks a second, with every node scraped and the overview asked for each second:

| | share of the nodes' processor time |
|---|---|
| The diary and its pages | 0.13% |
| Passing answers on at the gateway, of which the histogram is a part, and posting to the board | 0.11% |
| The admin and observer threads | 0.13% |

What was inlined elsewhere is missing from that.

## The inspector

Reading an object through a task would have been the least code, but a task borrows what it reads and adds to its weight, and it needs a session. Reading a
follower's store would show old values. So the inspector asks the leaders in turn, home, owner and borrower, and each one's finding waits in the open entry as an answer does.
While a cluster grew from three nodes to five and drained back under load, 4,952 inspections all succeeded, and no object's `rev` went backwards.

## What we got wrong

- The slowest five tasks of the first real run were all one player's. They were in one request, and each was charged with the wait of the first. A session is now listed once.
- One stall flattened ten minutes of the latency chart, so its scale is logarithmic.
- The last bucket was labelled `1.7976931348623157e308`, with which Prometheus computes no quantile. The test that looked for `+Inf` found it.
