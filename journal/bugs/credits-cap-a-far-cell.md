# `credits-cap-a-far-cell`: credits held a far cell below its capacity, and went to the wrong tasks

**Fixed.** It came with credits, and was in no release. No answer was wrong.

## How it showed

In `cells --waits --counted --scenario boss --cells 6 --players 10000 --round-trip-ms 16`, raiders were refused while the boss's thread was 77% busy. With a round trip of 2 ms it was 99% busy.

## Cause

A cell that found a queue cut its grant to three quarters of what one sender had *waiting* there. But the sender took the grant for all that it could have *on its way*, which is far more on a long round trip.

Credits also came back at the start of a turn, and any job that was looked at before the lines took one. So some raiders set out at once, while others waited in line for 800 ms, and bystanders with them.

## Fix

A sender adds to its grant what the reader has lately read in two commits' time. A job that needs a cell with a line joins that line. [The numbers](../520-credits-storms-and-backlogs.md#what-each-change-gained).

## Test

`a_far_cell_that_reads_all_that_it_is_sent_is_sent_ever_more_though_it_grants_the_least`, in `crates/cell/src/leader/peers/credits.rs`, and
`a_credit_that_comes_back_is_not_taken_by_a_job_that_is_looked_at_before_the_line`, in `gate/crowds/tests.rs`.
