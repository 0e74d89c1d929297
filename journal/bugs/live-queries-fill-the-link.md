# live-queries-fill-the-link: one account's queries held up every player of a node

**Fixed.** It was found in 0.4 by a model that had not written the code. It needed no fault.

## How it showed

One account watched 128 queries, whose replies of 200 KB changed at every tick. It was sent 30 MB/s, as its limit says. But the leader sent its node all that a link of 1 Gbit/s takes, and other players there waited 110 to 170 ms for each task, where they had waited 2.

## Cause

A feed has a window, but runs had none: every query that was due was sent, and its answer stood in the same queue as those of tasks. A query also ran 20 times a second while none of its watchers could be sent anything.

## Fix

- A node has about 1 MiB of answers on their way from one cell, as with feeds, going by each query's recent ones. Runs that must wait take turns by their sizes, so a small one passes the large. One that is 250 ms late gives up its place.
- A query does not run for a change while all of its watchers are stalled, or over their rate, and have yet to take its last reply.

To send a digest of the last reply along, so that an equal one need not come back, was proposed too. It would not have helped here, and was not built.

## Cost

With a long round trip, the window bounds how fast a node gets large replies: at 10 ms, about 100 MB/s from each cell. A client that reads again after a stall may get one older reply before the latest.

## Tests

Both failed without the fix: `only_a_window_of_replies_is_on_its_way_and_a_small_one_passes_the_large` and `a_query_whose_watchers_are_all_stalled_waits_for_them_and_then_ends_on_the_latest`, in `crates/gateway/src/tests/live.rs`.
