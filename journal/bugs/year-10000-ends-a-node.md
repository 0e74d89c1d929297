# `year-10000-ends-a-node`: a clock beyond the year 9999 ended a node

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

A node whose clock had been put that far ahead panicked in `httpdate`, on the admin port's thread.

## Cause

hyper formats the date whenever it polls a connection, and that panics before 1970 and after 9999. We had guessed that turning the `Date` header off would do, but hyper's source shows that it formats the date all the same.

## Fix

While the clock shows such a year, the admin port closes its connections, and logs why. Players are served meanwhile.

## What it cost

The probes get no answer until the clock is set. A jump in the microseconds between that check and hyper's own reading would still end the node.

## Tests

`a_node_outlives_a_clock_that_shows_a_year_which_http_cannot_write`, in `crates/node/tests/process/clocks.rs`, failed before the fix.

## Attempts to break it

An AI model that had not written the fix put a node's clock 8,100 years ahead and asked its admin port. The node lived, where 298533c1 died. But it panicked when the players' certificate was then renewed, and again when it was restarted, in three runs of three, and not with a clock 7,000 years ahead. That was reported as `year-10000-with-tls`.
