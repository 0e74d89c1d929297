# feed-storm: after a pause of a second, feeds filled the links between nodes and did not stop

## How it showed

In a review of fc20509, players at one node watched 1,536 objects of 250 KB, which never changed, over links of 200 Mbit/s. Another node was paused for a second. Two minutes later the links
were still full, feeds had broken 273 times, and a bystander's tasks took up to 10 s.

## Cause

A feed had no flow control. A leader pushed 1 MiB every 10 ms, whatever the link took, so the queue to the gateway's node overflowed. The gateway saw a push missing,
and asked for every value again, which overflowed the queue again.

## Fix

A feed has a window. The gateway's orders name the last push that it has had, and it sends them as soon as it has had 128 KiB. While 512 KiB are unconfirmed, the leader
only notes which of that feed's subscriptions are owed something. They are served in the order in which they began to wait, each with the whole of the latest value. Other feeds go on as before.

## What it cost

One feed carries at most about 512 KiB for each round trip and commit. Orders between nodes have a new field.

The windows of all the feeds between two nodes add up. With more than about 40 of them full at once (cells that one leads, times gateways of the other), they could still overflow the queue of 32 MiB. That was not tried.

## Tests

In `cell/src/leader/watch/mod.rs`, `a_feed_is_sent_only_a_window_more_than_it_has_confirmed_and_holds_up_no_other` fails without the window, and the test after it checks that a slow feed misses no object
and no edit. `small_pushes_are_confirmed_with_the_next_renewal_and_large_ones_at_once` is the gateway's side.

The first case was run again: no feed broke, the links were idle within 15 s, and the bystander's slowest task took 223 ms.
