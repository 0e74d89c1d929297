# lead-returns-to-a-broken-link: the lead was handed back to a node that could not keep it

## How it showed

One node's cable dropped packets over 1,400 bytes, as with a wrong MTU. The others elected a leader, and handed the lead back 1.7 s later, every time. Tasks waited for up to 23 s, and half of the throughput was gone.

## Cause

Such a node is a good follower, since its acknowledgements are small, and nothing remembered that it had lost a lead.

There was a second cause. Its links kept making new connections, and each carried a heartbeat before a large entry blocked it. So it could keep the lead for 37 s, and commit nothing. It could not hand over either, since that waits for the last commit.

## Fix

The node is [shunned](../370-one-rule-for-sick-machines.md), for its lost packets, its stalled links, or for losing a lead as soon as it has one.
A shunned leader that has committed nothing for three election timeouts keeps silent, so that better nodes elect one of themselves.

## What is left

A shunned node is tried again after five minutes, then ten, and so on. If the link is still broken, each trial stalls its cells for a second or two.
A node remembers its own record, so a restart clears it.

## Tests

In the simulator, `a_shunned_leader_whose_entries_do_not_get_through_makes_way_without_a_handover` failed without the silence. `a_node_that_is_cut_off_whenever_it_leads_is_soon_left_without_a_lead_and_later_tried_again` covers the rest.
