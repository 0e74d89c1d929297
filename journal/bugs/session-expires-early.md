# session-expires-early: a session's time runs from its last keep-alive

**Open.** It was found by an AI model that tested the system and had not written it.

## How it showed

With `--session-ttl-ms 20000`, a client idled for 4.5 s, closed its connection, and resumed 17 s later. It got `unknown_session`. With the default of an hour, a session can end ten minutes early.

## Cause

In a game without hooks no cell hears that a connection has closed. So the time runs from the last keep-alive (`step_if_due`, in the cell's `presence.rs`).

## The cure to try

Allow the interval between keep-alives on top of the time to live. None of this has been built.

## Test

[Its case](../../testing/open-bugs/cases/session-expires-early.py) is expected to show it, in `make test`.
