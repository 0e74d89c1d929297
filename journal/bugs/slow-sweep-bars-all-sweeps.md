# slow-sweep-bars-all-sweeps: a slow sweep runs away, and bars its operator

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

A sweep took 5 ms for each of 1,000 objects, where a task may take 250. Three of its steps ran away, each at the cost of a change of leader. It stopped before half way, and that operator was barred from all sweeps and from filling any index for ten minutes. With 1 ms for each object it ended.

A plain sum over indexed objects of 500 KiB or more also ran away once or twice.

## The cause

Up to 64 objects share one task. The command halves its step after a rejection (`crates/unzoned/src/cli/sweep.rs`), and then lets it grow straight back to the size that ran away. It learns of a step's time only through a runaway.

## A cure to try

Begin with one object, and size each step by the time that the last one took. Never grow back to a size that ran away. That has not been built.

## Its test

[`slow-sweep-bars-all-sweeps.py`](../../testing/open-bugs/cases/slow-sweep-bars-all-sweeps.py) shows it with 10 ms for each object.
