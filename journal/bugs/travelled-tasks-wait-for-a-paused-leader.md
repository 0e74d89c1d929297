# `travelled-tasks-wait-for-a-paused-leader`: a pause can cost some tasks two seconds

**Open, and new in 0.5.** A model that had not written the changes found it on real processes. It costs only time.

## How it shows

Five nodes have three cells each, and 100 players at all nodes strike three ships. The busiest node is stopped for 2 s, and its own players are left out.
The worst task took over 600 ms in 9 pauses of 46, and 2.4 s at most. With ac1c0aa7 beside it, none did in 46. Kills, watches and resumes did not differ.

## Cause

Not traced. It is not [the gateway's fewer resends](any-new-leader-resends-all.md): a build without those showed it in 6 pauses of 24. Two changes are suspects:

- A cell repeats only the wants that it sent straight to the cell with the new leader (`Broker::ask_again`). One that a home passed on now waits until its patience runs out.
- [A cell that is alive is waited for](../720-a-cell-that-is-alive-is-waited-for.md), and a deposed leader holds back. Waits of about 1.5 s point at this.

We did not undo them, since we do not know which it is, and the second ended the bursts of `unavailable` [on 150 servers](../701-full-size-again.md).

## Test

There is none yet. It needs the cause, so that the simulator can stage it.
