# `console-contradicts-itself`: "healthy" beside a median of 6 s, and percentiles that were false

Found by an AI model that used the console in a browser, and had not written it.

## How it showed

1. An overloaded world had a green "healthy", and "ok" on every row.
2. It said "99% answered within 10 s" when 79% were.
3. Syncs of 200 ms were shown as 497 ms, and those of 21 ms as 29.9. `UnzonedDiskSlow` made the same guess, so it fired below its limit of 25 ms.
4. A paused page stayed green for good, and one whose node hung for 11 s.

## Cause

Health ignored latency and `busy`. Percentiles were guessed within wide buckets, of which the last ended at 10 s. The badge changed only when an answer came or an ask failed.

## Fix

- A node says if, in the last 10 s, it has told a task `busy`, or over 1% of its tasks or syncs were too slow (`crates/node/src/observe/strain.rs`). The console, `top` and `status` all show that. The console and `top` also show late timers, as `status` did.
- A percentile is the top of a fine bucket, and has no cap. The alert counts the syncs over 25 ms. [315](../315-percentiles-that-are-bounds.md) has the options and the costs.
- The badge says "paused at" a time, and "no word since" once its figures are 4 s old.

## What is left

A cell's row is "ok" while its tasks are slow, since times are kept by node. A query of your own with `histogram_quantile` still guesses within its bucket.

## Tests

All five of `console/test/health.test.js` fail on the old build, in Chromium. The alerts' story "a disk syncs just within the limit" passes with the old rule too, once it is given the new bucket at 25 ms. What guards that bucket is the test that each rule's labels are exported by a real node.
Times over 10 s are tested only in `latencies.rs`: 1,500 players on four nodes with syncs of 200 ms stayed just under that.
