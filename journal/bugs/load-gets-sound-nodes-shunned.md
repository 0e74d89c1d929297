# load-gets-sound-nodes-shunned: a busy cluster put a third of its servers out of work

## How it showed

On twelve servers, in a ramp to 240,000 tasks a second, four to seven nodes were shunned in each of three runs, nearly all for their links. They were not the same ones from run to run.
They stayed idle while others led two to four cells, and commits fell from 230,000 a second to 135,000.

## Cause

- An echo counted as late after 20 ms. Behind 55 MB a second of a node's own bytes, TCP's round trip was 11 to 43 ms. So a slightly longer queue made four times as many echoes late.
- A node that took a second lead had a longer queue still, and was shunned in its turn.
- A node stayed shunned for ten minutes if its successors fared as badly, which under load they did.

## Fix

An echo is late after 100 ms. Beside fellows that are busy, a node must lose more to its processor, its links or lost packets: the square of the share of time that they are busy. And it does not stay away for their sake.

The first fix had a smaller margin, and none for lost packets. In three more runs links shunned one node, but lost packets shunned thirteen, and those were the best hosts: a full tunnel drops the packets of whoever sends most.
It was full mostly because players moved during the overload. In three runs without moves, none was shunned for that.
Fellows that are shunned, and so idle, no longer count in how busy the others are.

The price is that a link with a standing queue of 20 to 100 ms keeps its lead. So did one that lost 2% of its packets, in a spread world whose leaders were over 40% busy. [Now](../540-sick-machines-at-peak.md) only packets that are lost behind a queue are excused.

## Tests

`a_queue_of_tens_of_milliseconds_on_all_links_is_no_ailment_and_one_of_hundreds_is`, `a_node_that_loses_packets_behind_a_queue_keeps_its_leads_beside_fellows_that_are_full_or_shunned_already`, `beside_busy_fellows_only_a_grave_ailment_of_the_processor_costs_a_node_its_leads` and
`a_node_stays_away_while_its_successors_fare_as_badly_unless_they_are_all_busy`, in `host/src/checkup`. All four fail with the old rules.
