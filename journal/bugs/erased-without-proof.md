# erased-without-proof: a replica that nobody could compare was erased, with the last copy of commits

Fixed. A snapshot [could still replace](snapshot-without-proof.md) such a replica.

## How it showed

In the simulator, after a [fork](resumed-leader-forks-its-log.md). The replica with the lost commits was away until its cell had been retired, or until it had lost its seat and the others had dropped the marks of its entries. It was erased when it returned.

## Cause

A replica was erased unless a fork had been seen. But nobody can see a fork in a log that nobody can compare.

## Fix

It is now erased only on proof (`Status::may_be_erased`).

- A leader sends its own mark for the end of the replica's log just before it dismisses it. That must be the replica's last mark, and have committed.
- The replica of a retired cell must itself have seen the cell become empty, and either hear a leader or have applied its whole log.

Any other stops, keeps its data, and logs a warning. It is in no `status`, and no drain, readiness or `recover` waits for it. It starts again with its node, or if it gets a seat.

## What it cost

Disk space, [until an operator empties the folder](../../docs/operate/recovery.md#data-that-is-kept-in-doubt). Honest replicas are kept too: one that was away at a retirement, one whose log ends in entries that never committed, and one whose leader's mark was lost on the way, or whose leader is of an older build.
If `recover` later goes on without such a replica, it [may block a seat](kept-replica-blocks-a-seat.md).
The mark is a packet that existed already, so the wire is the same. In 100 seeds with no fault, 270 of 2,129 dismissed replicas were kept. Of eight that were looked at, only those whose network reorders packets had any, which a connection does not do.

## Tests

- `a_forgotten_branch_is_kept_though_its_replica_is_away_until_its_cell_is_retired` was an expected failure. It no longer demands that a fork is reported, which nobody can know. It now compares the log itself, over two restarts, and demands that a replica which saw the cell's end is erased.
- `a_replica_that_the_cell_cannot_compare_with_its_own_past_is_dismissed_and_keeps_its_data`.

## Wrong guesses

We hoped that this would keep any branch that has lost its seat. But in that scenario the planner gave the node a seat again 0.2 s after its return.

## Attempts to break it

By an AI model that did not write the fix.

- **A kept replica needs an operator after a later `recover`.** It was dismissed with an entry that never committed. The cell then lost its majority, was recovered, and gave that node a seat. The replica stopped as one of an earlier era, and the seat stayed vacant
  until its folder was emptied. It used to be erased long before. After a reboot of all, the cell waited for that too. Nothing is lost, and `status` says why.
  That is [kept-replica-blocks-a-seat](kept-replica-blocks-a-seat.md).
- It took a seat again, also through a reboot of all, and was a survivor of a `recover` that found it running: `scenarios/dormant.rs`.
- With real processes under load (`cluster/dormant.rs`), it took a seat again and made a majority, and `recover` did not wait for it. One of a retired cell was started once by each process, and held up neither readiness, a backup nor a drain.
- Three nodes with four cells each grew to five under load, and two were then drained. All 39 dismissed replicas were erased. That was one run, and the test was not kept.
- By reading, two kept replicas that are restarted after all the cell's real ones are lost count as most of their old seats, so `recover` would say that a majority is left. So did two that were down while their seats moved.
- With `--election-timeout-ms 1500`, `recover` missed a cell whose leader had not yet stepped down after the 2 s that it allows, and asked to be run again. That is [a bug of its own](recover-misses-a-leader.md).
