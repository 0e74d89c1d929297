# feed-storm: after a pause of a second, feeds filled the links between nodes and did not stop

## How it showed

In a review of fc20509, players at one node watched 1,536 objects of 250 KB, which never changed, over links of 200 Mbit/s. Another node was paused for a second. Two minutes later the links
were still full, feeds had broken 273 times, and a bystander's tasks took up to 10 s.

## Cause

A feed had no flow control. A leader pushed 1 MiB every 10 ms, whatever the link took, so the queue to the gateway's node overflowed. The gateway saw a push missing,
and asked for every value again, which overflowed the queue again.

## Fix

A feed has a window. The gateway's orders name the last push that it has had, and it sends them as soon as it has had 16 KiB. While 512 KiB are unconfirmed, or 1 MiB of all that cell's feeds to the node, the leader
only notes which of that feed's subscriptions are owed something. They are served in the order in which they began to wait, each with the whole of the latest value. Other feeds go on as before.

## What it cost

One feed carries at most about 512 KiB for each round trip and commit. Orders between nodes have a new field.

The windows of the cells that one node leads add up, so above eight of them they share 8 MiB, and each carries less. One value may go beyond a window. So the link's queue [grows with the cells](#with-hundreds-of-cells) that the node leads. By default it leads at most 8.

## Tests

In `cell/src/leader/watch/mod.rs`, `a_feed_is_sent_only_a_window_more_than_it_has_confirmed_and_holds_up_no_other` fails without the window, and the test after it checks that a slow feed misses no object
and no edit. `small_pushes_are_confirmed_with_the_next_renewal_and_large_ones_at_once` is the gateway's side.

The first case was run again: no feed broke, the links were idle within 15 s, and the bystander's slowest task took 223 ms.

## Attempts to break it

At first each feed had only its own window. The first case was run with 8 cells and 12 gateways on each node, which is 96 feeds on a link, and the watchers' node was paused for 6 s. The queue overflowed:
feeds broke 1,498 times, and a bystander made 9 payments in 16 s. So a cell's feeds to one node now share a window, and take turns in it by bytes. In a rerun, feeds broke 203 times (the node has 288, and a pause so long makes them lapse). The bystander made 118 payments, and the links were idle within 15 s.

`the_feeds_to_one_node_share_a_window_and_take_turns_in_it` failed before that. `feeds_that_have_ended_without_confirming_leave_room_for_the_others` failed with the first form of it.

By reading, a lost confirmation is made good by the next orders, and a subscriber that misses an edit is owed the whole value. Listeners missed no message in the runs under faults in [late-resume](late-resume.md).

The shared window was then given 200 random runs in a unit test that is not kept: eight feeds to one node, with writes, late confirmations, cancellations and fresh subscriptions.
Every edit applied, no value went back, and every subscriber ended on the latest. By reading, two gateways that stop confirming can fill the window, and hold up their node's others until their feeds lapse.

At first each cell had 1 MiB, however many its node led. `the_feeds_of_a_node_that_leads_many_cells_fit_into_half_of_a_links_queue` then counted 35 MB on their way from 32 cells. That was not run on real nodes.

The first case was run again with the shared windows: no feed broke, the links were idle within 15 s, and the slowest payment took 101 ms.

An AI model that had written none of the fixes ran the review's scripts again on 06d371e, in debug builds on a crowded machine. After the pause, with 1,536 watches, the links were idle again within 15 s and no feed broke. The bystander's slowest payment took 107 ms, against 28 in the control, and none was `unavailable`.

## With hundreds of cells

Each cell may go one value beyond its window, and with over a hundred cells those values alone filled the queue of 32 MiB. The first case was run on two nodes: one led all cells, and the other had the watchers, and was paused for 6 s.
With 256 cells the links were busy for 30 s, twice what the values need. With 512 cells and 2,048 objects they were still full after 75 s, feeds had broken 10,760 times, and a bystander made ten payments in 15 s.

The queue now has room for the windows, and for one largest object from each cell that its node leads (`node/src/peers/outbox.rs`). Up to 16 cells nothing changes. In a rerun with 512 cells, feeds broke 504 times, all in the first 15 s, since a pause so long makes them lapse.
The links were idle within 31 s, of which the values need 21. But a bystander's payment took up to 8 s meanwhile, behind that queue. A window that a node's cells really share would be better. It needs state that they share, and fair turns between their threads.

`the_feeds_of_many_leaders_fit_though_each_goes_a_value_beyond_its_window` fails with the fixed limit.

Another AI model only read that change, and found no fault. A link to a node that takes nothing can now hold 1 MiB for each cell that is led here, which `--memory` does not count.
