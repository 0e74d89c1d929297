# lossy-node-keeps-its-lead: one bad cable put the whole world outside the tick

## How it showed

The leader of the working cell lost 2% of its packets. The slowest 1% of tasks took over 190 ms, for good. With the same cable on a follower they took 3 ms.

## Cause

A lead left a node for late wake-ups or a lagging disk, and never for its links.

## Fix

Lost packets and stalled links are two of the ailments for which a node is [shunned](../370-one-rule-for-sick-machines.md).

## Tests

`a_node_that_loses_two_packets_in_a_hundred_is_shunned_within_five_seconds_and_one_that_loses_few_is_not` and `a_node_all_of_whose_links_stall_is_shunned_within_five_seconds`, in `host/src/checkup`.
They are of new code, and the simulator has no TCP. What was seen to fail before and to pass after is a run of real nodes in network namespaces, which the journal entry has.
