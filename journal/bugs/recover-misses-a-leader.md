# recover-misses-a-leader: `recover` passes over a cell whose leader has not yet stepped down

Nothing is lost by it.

## How it showed

Once, while [erased-without-proof](erased-without-proof.md) was being attacked. The independent check then staged it with an `--election-timeout-ms` of 1,500, 3,000 and 5,000, and it showed each time.
Two nodes of three are killed, and `recover` is run at once. It names four of the six cells that may lose tasks. With `--accept-data-loss` it founds those four again and holds them, waits 60 s for the other two,
and fails with "run this again to finish it". The second run does finish it, in 9 s.

## Cause

`survey` in `backup/src/recover.rs` gave leaders a fixed 2 s to step down, and then dropped any cell in which it saw one. A leader without a majority stays for up to two election timeouts.
So it took a timeout of over 1 s, where 300 ms is the default, and a `recover` within two timeouts of the loss.

## Fix

The survey believes a leader only once it has committed an order with no effect: the empty fence that `recover` itself begins with. A leader that cannot is waited for,
and the six seconds without a leader count from the last sight of one. If it neither commits nor steps down within the tool's patience, the survey fails and names it.
The 2 s remain only for a newborn cell to come into the map. No node and no encoding has changed.

It is safe because giving a cell up takes all that it took before. The new test can only keep a cell under watch for longer, and a cell in which any node claims to lead is still never a wreck.

Counting the followers that name the leader was considered, and not built. It would block a sound cell whose followers' admin ports are out of reach, and a replica's `seats` do not show a joint quorum.

`refound` still takes a leader's word. It runs only on cells that had none, so that leader has just been elected, and the next step has it commit.

## What it cost

The survey, even for a preview, adds an empty note to the log of each cell that has a leader. It waits up to two election timeouts longer.
A leader that cannot commit for another reason, such as a stalled disk, now fails the preview too. It used to fail only the real run, after other cells had been held.

## Tests

- The simulator's `a_recovery_includes_a_cell_whose_leader_is_slow_to_step_down`, with timeouts of 3 and 10 s.
- `a_cell_is_found_though_its_leader_takes_three_seconds_to_step_down` and `a_leader_that_neither_commits_nor_steps_down_is_an_error`.
- The independent check's stage `hasty_recover`. With the fix it passed at 1,500, 3,000, 5,000 and 6,000 ms.

The first three were seen to fail without the fix.

## Attempts to break it

By an AI model that did not write the fix, in the simulator. No new bug was found. The tests that were kept are in `scenarios/backups.rs`.

- A cell that an interrupted run had left held, with etcd down, stayed held through a preview, and the next run released it.
- A cell that was closing committed the note. So did a world that awaited a restore, which was then recovered. Surveys at 40 moments of a cell's retirement named no cell. These last two were not kept.
- Cells whose logs hung for 4, 9 and 30 s, with the third node dead and named as lost, were waited for and not given up. Nor were congested cells, or those on disks of up to 700 ms.
- **If every commit takes longer than the tool waits for an answer,** which is 15 s, and 1 s in the simulator, the survey does not get through. By reading, the real run never did.
- A cell that stalled for 40 s did not keep another from being recovered afterwards. One that stalls for good keeps all others from being founded again, until its nodes are mended or stopped. By reading, they used to be founded and then stay held.
- A preview leaves a note that is not committed in the log of a leader without a majority. The lost nodes then returned, and the history held.
- By reading: a slow leader on a node that the map does not name for its cell is seen only after the six seconds. If it then steps down, the survey fails when its patience ends, with no cell held, and a second run finds the cell.
- Nodes of an older build were not tried. The order is one that `recover` has always sent.

With the fix taken out, the slow leader's scenario fails, and so do those of the hung logs and of the returning nodes. No test was replaced.
