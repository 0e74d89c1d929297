# session-expires-early: a session's time runs from its last keep-alive

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

With `--session-ttl-ms 20000`, a client idled for 4.5 s, closed its connection, and resumed 17 s later. It got `unknown_session`. With the default of an hour, a session could end ten minutes early.

## Cause

In a game without hooks no cell hears that a connection has closed. So the time ran from the last keep-alive (`step_if_due`, in the cell's `presence.rs`).

## Fix

Such a session is allowed the interval between keep-alives on top of its time. The gateway and the cell take that interval from one place, `Config::keep_alive`.
To tell the cell of each close would cost a commit for each, and a node that dies tells nobody.

## What it cost

A session without hooks may last up to ten minutes beyond its hour, or a quarter beyond a short time.

## Tests

`a_session_lasts_an_hour_from_the_end_of_a_connection_that_had_long_been_idle`, in `crates/node/tests/process/clocks.rs`, fails without the fix. The case that first showed it no longer does.

## Attempts to break it

An AI model that had not written the fix tried. It closed 200 sessions of 16 s at all phases of their keep-alives, after writes, reads, watches or nothing, half of them while a node was killed three times. All 180 that came back through another node after 15.3 s were resumed, and all 20 that came after 23 s were refused.
