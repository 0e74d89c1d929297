# second-exit-holds-its-cell: a second `exit` in a handler stalls its cell for 3 s

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

The first handler that called `std::process::exit` was reported as such, and other players waited 0.3 s. Each later one in that process was reported as `blocked for too long`, and they waited 3.4 s. That is long enough for [starved-leader-is-excused](starved-leader-is-excused.md) too.

## The cause

`hook_exit`, in `crates/node/src/runaway/sys.rs`, sets its hook again for the next handler. But the standard library lets only one thread into `exit`, and that one is parked for good. So the next waits before it reaches the hook.

## A cure to try

Restart the node, in its turn, after an `exit`. That has not been built.

## Its test

[`second-exit-holds-its-cell.py`](../../testing/open-bugs/cases/second-exit-holds-its-cell.py) looks for that report.
