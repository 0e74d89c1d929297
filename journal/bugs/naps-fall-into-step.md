# naps-fall-into-step: a node that ran for 30% of the time took itself for well

## How it showed

The leader of a packed world was stopped for 2.8 ms of every 4, at 100,000 tasks a second. It kept its lead, and refused 85,000 tasks in 12 s. In a like run it read that it had lost 3.5% of its time after 8 s, where 39% would have been right.

## Causes

A node samples its processor with a thread that sleeps, and counts the wake-ups that are late beyond their wait for a core.

- **Each stop wakes the sleeper twice,** and the kernel's figure has all of those waits: twelve in a nap, and 1.3 ms together. So they excused the one that mattered.
- **A wake-up was late after 2 ms,** which is most of such a stop.
- **All naps were 25 ms,** and each began just as the process was let run. So with some periods every nap ended while it ran.

## Fix

The wait that counts is the average of the nap's. A wake-up is late after 1 ms. Naps differ by up to a quarter.
The last two were not enough: with them alone the node kept its lead in three runs of three.

## Tests

`a_process_that_is_stopped_for_a_few_milliseconds_at_even_intervals_is_shunned_within_two_seconds`, in `host/src/checkup`, and `the_waits_of_a_nap_that_was_often_interrupted_do_not_add_up_to_excuse_its_end`, in the node.

## Found on the way

With uneven naps, `a_node_is_not_blamed_for_one_bad_link_for_one_long_cut_or_for_its_own_overload` failed. When a cut silenced all links, the sound one was left out first, since its last echo was the earlier. The node was then judged by the bad one alone.
A link is now left out only if it has been silent for 2 s longer than another.
