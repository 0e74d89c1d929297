# hung-before-office: a leader whose log hung right after its election kept the lead

**Fixed.** The cell ran nothing for as long as the disk hung. No answer was wrong.

`a_node_whose_log_hangs_is_not_ready_and_leads_nothing_until_it_moves` timed out when the node was handed a lead just as its log hung. A leader takes office once it has applied its first entry, which needs its own log.
Only a leader in office handed over, and this one's heartbeats kept the others from standing. Now it passes the lead to a voter that has its whole log, once its node is stalled or stopping.

`a_leader_whose_log_hangs_before_its_first_entry_gives_up_the_lead` stages it. That test was not run without the fix.
