# Percentiles that are bounds

## The problem

Nodes counted times in 22 buckets up to 10 s, and the console placed a percentile within its bucket as Prometheus does. So syncs of 200 ms were shown as 497 ms, those of 21 ms as 29.9, and anything above 10 s as 10 s ([the bug](bugs/console-contradicts-itself.md)).

## The options

| option | what became of it |
|---|---|
| Keep the buckets, and show a range | True, but "200 to 500 ms" does not tell a slow disk from a very slow one. Not built |
| `hdrhistogram`, which the load tool has | Its bounds are binary, so none is the tick or an alert's limit, and a count could not be regrouped exactly for Prometheus. Not built |
| Every number of two digits as a bound | 720 buckets, 5.8 KB, for at most 10% of error. A node keeps up to 1,800 histograms. Not built |
| 28 bounds in each power of ten, and show the bucket's top | **Chosen.** 225 buckets, 1.8 KB, and at most 12.5% too high |

A bucket's top is never too low, so "99% answered within" is true as it stands. And since 25 and 50 ms are bounds, a figure is over a limit only if the samples were. Interpolation has neither property, however fine the buckets.

The last bound is 1,000 s. Beyond it there is still a true bound, since no sample exceeds the sum of all. That is shown, rounded up to a power of ten, so no page needs a case for "over".

Syncs of 200 ms are now shown as 220 ms.

## Three sets of buckets

Prometheus gets 36 of the bounds: the 22 that it had, 25 ms for the alert, and more from 150 ms up. All 224 would be 900 series for each node. So `histogram_quantile` still guesses, and the alerts count instead.

`/status` has the 22 as before, and beside them the fine buckets that are not empty. So the load tool of either build reads the nodes of the other, which was run both ways. The sums of tasks' paths keep the 22, at 72 bytes a bucket for each name.

## Health

The node judges its own last 10 s, and the console, `top` and `status` repeat its words. To judge only the last step would call a node healthy in each step in which it answers nothing.
Each step is judged alone, since the page shows single steps: a sum over 10 s can be within the tick while the figure at the top of the page is not.

The first browser test for this passed its check of the badge on the old build, because a world of one node is "degraded" for lack of replicas. It now asks for one replica.

## What it costs

One slow sync of an idle node makes it "degraded" for 10 s. A sample takes a search of 8 steps in place of 5, and a node's ten minutes of history take 1.6 MB in place of 0.2, as does what it has gathered of the others. Those are computed, and were not measured.
