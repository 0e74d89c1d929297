# starved-leader-is-excused: a slow leader makes other cells' tasks unavailable

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

On five nodes, one leader's thread got no processor for 2.5 s. In 4 rounds of 12 it kept its lead, and about 100 tasks of other cells were `unavailable`, with every node up. A handler that blocks for 2.5 s, which is allowed, did the same. If the whole process was paused for as long, the cell had a new leader, and no task was rejected.

## The cause

Two limits disagree. A node excuses its leader to the followers for as long as it is in a handler, and for 3 s of other computing (`crates/node/src/replicas/excuses.rs`). Other cells get no excuse. They call the cell silent after 1.5 s, and then reject all that needs it.

## A cure to try

Have the node answer other cells' probes with the same excuse, so that their tasks wait. Do not excuse a thread that could run and has used no processor for an election timeout. That has not been built.

## Its test

[`starved-leader-is-excused.py`](../../testing/open-bugs/cases/starved-leader-is-excused.py) uses the handler that blocks.
