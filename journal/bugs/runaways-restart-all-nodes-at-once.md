# runaways-restart-all-nodes-at-once: old runaways make all nodes restart together

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

Each of three nodes had stopped one handler that looped and held no memory. Later the load rose, and their logs and caches filled, well within the budget. All three decided to restart within 40 ms of each other. Every player lost the connection, and tasks waited up to 2 s. Nothing was lost. Without the runaways, no node restarted.

## The cause

`await_excess`, in `crates/node/src/runaway/leaks.rs`, charges a runaway with all growth since, for ever. The replicas of a cell take the same log, so they pass the limit together. A node then restarts without asking whether the others are ready.

## A cure to try

Count only the growth around a runaway, or wait until the node is over its budget. And restart only while all nodes that share its cells are ready, as `next-turn` does. That has not been built.

## Its test

[`runaways-restart-all-nodes-at-once.py`](../../testing/open-bugs/cases/runaways-restart-all-nodes-at-once.py) looks for two nodes that are out of service at once.
