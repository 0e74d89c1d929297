# handover-on-slow-disks: handing over the lead fails again and again on slow disks

**Fixed.** Nothing was lost. It was found by an AI model that tested the system and had not written it.

## How it showed

Three nodes' syncs took 50 to 300 ms, by `--simulate-sync-ms`. One was killed, and started again. Tasks were `unavailable` in 5 to 14 of the next 30 seconds. With syncs of 20 to 80 ms, none was.

## Cause

A vote needs two syncs in a row, and an election was begun again after a timeout that never grew. So this was no fault of handovers alone: in the simulator, with syncs of up to 1 s, a crash left a cell without a working leader for 100 s and 47 terms.

The old leader also gave a handover up after 300 ms, led again, and was then deposed. If another node won, it handed over again, since it remembered no failure.

## Fix

Each replica times its own syncs, and tells its leader (`replica/src/patience.rs`).

- An election's clock stands still until the replica's own vote is on disk, and for two syncs more. Each election that fails doubles the next one's time, up to 16 timeouts.
- A leader waits for four of its successor's syncs before it gives a handover up.
- A lead goes back to its place only if the successor and a majority sync in a third of an election timeout, or the cell has written nothing for ten. Even a handover that succeeds takes some six syncs.
- After each handover that fails, the wait for the next doubles, up to 24 s. A leader that is stopping, or whose disk or machine is failing, does not wait longer.

## What it cost

With syncs of over 100 ms, the leads of cells in use stay where a failover has put them, so they may be uneven.
On quick disks the first election takes as long as before, and so does a second that succeeds. A third begins 300 ms later than it did, and a fourth 1.2 s. A heartbeat is a byte longer.

## Wrong guesses

We first took the median of the last 16 syncs. In one seed a leader then still gave up too soon. It is now the upper quartile.

## Tests

These, in `sim/tests/scenarios/slow_disks.rs`, all failed before the fix:

- `a_leader_is_elected_though_each_vote_takes_longer_to_sync_than_an_election_timeout`
- `a_leader_that_must_go_waits_for_its_successors_slow_sync`
- `a_lead_goes_back_to_its_place_only_when_slow_syncs_would_not_stall_its_players`
- `a_handover_that_keeps_failing_is_tried_ever_less_often`, with 33 handovers in a minute

The case that showed it now has no rejection in 418 tasks, and no handover.

## Attempts to break it

An AI model that had not written the fix tried. It gave all three nodes syncs of 50 to 450 ms, and stopped or killed one 37 times in 200 s under load, each as soon as all were ready. Thirteen came back with an empty or old disk. All were ready again within 9 s each time, and none of 2,269 commits was lost.
