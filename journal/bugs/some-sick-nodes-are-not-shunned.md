# some-sick-nodes-are-not-shunned: three kinds of sick machine still lead

All cost time, and no answer is wrong. They are what [the rule for sick machines](../370-one-rule-for-sick-machines.md) does not reach.

## A node that dies whenever it leads

A node keeps its own record, in memory. So one that is killed and started again gets its lead back each time, and its players wait for another election. If it never lasts 16 s and there is another node, [it is replaced](crash-loop-is-never-replaced.md).

The cure is for the others to remember. They cannot tell such a death from one in a test or an upgrade, after which the lead should come back at once, so it would take a count that decays. That has not been built.

Its test is `known_bug_a_node_that_dies_whenever_it_leads_is_soon_left_without_a_lead`.

## A link that is still broken when its node is tried again

A link that drops only large packets does well for a follower. So once its shunning is over the node gets a lead back, and its cell stalls until it is shunned again, for twice as long.

The cure is to prove the link first, with large packets on a connection of their own. That has not been built.

Its test is `known_bug_a_node_whose_link_is_still_broken_is_not_tried_again_at_the_players_cost`.

## A processor that is evenly slow

A node judges its processor by late wake-ups. One that is too hot, or of an older kind, is never late. Its leader only gets less done. One that is stopped for under a millisecond at a time is missed too.

A fixed piece of work could be timed, but an idle follower's core has lowered its clock, and would look slower still. That has not been tried.

Its test is `known_bug_a_leader_whose_processor_is_evenly_slow_hands_over`.
