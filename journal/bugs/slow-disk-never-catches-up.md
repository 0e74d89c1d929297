# slow-disk-never-catches-up: a node with slow syncs never counts as caught up

**Fixed.** Nothing was lost, but one more death stopped the world. It was found by an AI model that tested the system and had not written it.

## How it showed

Under a load of 460 entries a second, n3 rebooted with a disk whose syncs took 250 ms. It applied every entry, a steady 0.2 to 0.4 s late, and was unready for all of 30 s.
So it had no vote, and n1's death stopped the world. With syncs of 80 and 150 ms it stayed unready too, but the world outlived the death.

## Cause

A follower lags by one or two syncs and a round trip, and a busy leader writes any number of entries in that time. Two rules counted entries:

- The leader counted a replica as caught up when it was within 64 of them (`NEARLY`, in `replica/src/steward.rs`).
- The replica called itself a follower once it had applied the commit of the *latest* heartbeat. With syncs longer than a heartbeat's interval, it never had.

A rebuild or a drain onto a slow or distant node waited for the same two rules.

## Fix

The leader also times each replica in rounds (`replica/src/rounds.rs`). A round lasts until the replica has all that had committed when it began. If one is no longer than the one before, and not much shorter,
the replica has come as near as it can. It then counts as caught up, if the round took at most ten election timeouts. It must still hold the present membership's entry, and is handed the lead only within 64 entries.

The replica's own goal is now the commit of the first heartbeat that counted it as caught up.

## What it cost

A ready node may be up to 3 s behind. If another node stops, tasks wait for its syncs. A replica that stays further behind still gets no vote under a heavy load, unless `--election-timeout-ms` is raised.

## Wrong guesses

The report named only the first rule. It proposed to count a replica that has all that had committed a second ago. That would also pass one that is still gaining fast, and fail syncs of over half a second.

## Tests

`a_replica_whose_syncs_keep_it_hundreds_of_entries_behind_gets_its_vote_back`, in `sim/tests/scenarios/slow_disks.rs`, failed before the fix. It plays a reboot, and an empty disk.
`a_replica_that_is_slower_than_the_log_is_never_steady`, in `rounds.rs`, guards the other side.

In the case that showed it, n3 is now ready within seconds, while it is 138 entries behind.

## Attempts to break it

An AI model that had not written the fix tried. It rebuilt a node with syncs of 400 to 500 ms, or 250 ms away, 22 times under load. The instant that all were ready it killed all three, gave a quick node an empty or old disk, and started the remaining quick one last. None of 155,000 commits was lost, nor any of 66,000 through 23 restarts with syncs of up to a second. Nodes were ready within 20 s, but for one rebuild with syncs of 600 to 900 ms, which took 79 s.
