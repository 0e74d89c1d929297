# preserved-copy-cannot-be-salvaged: the salvage of a preserved replica can be empty, and report success

**Open.** The copy itself is unharmed. It was found by an AI model that tested the system and had not written it.

## How it showed

n3 of five returned with an old disk, and preserved replicas. Later two other nodes were drained. The manual's steps for reading a copy then printed `Backed up 0 objects`, and exited with 0. Without the drain they gave 345 objects.
So an operator can take what may be the last copy of some tasks for an empty one.

## Cause

A copy has no map of its own, so the manual takes the node's present one. By that map the cell is gone or has moved, so the scratch node stops the replica, and the tools do not look for it. A salvage of no cells is accepted.

## The cure to try

Salvage a copy straight from its store, or keep in the copy a map in which it has its place. Refuse a salvage of no cells. None of this has been built.

## Test

[Its case](../../testing/open-bugs/cases/preserved-copy-cannot-be-salvaged.py) is expected to show it, in `make test`.
