# A backup was torn by a replica that was catching up

A backup could hold some objects as they were after its moment: half of a task, or one object twice. It passed for whole. The world itself was not affected, and it was never released.
The simulator found it in one of about 18,000 seeds, `channel-sweeps+talk+watchers/33590446`.

**Cause.** A replica that lacks too much log is filled from its leader's store, which moves on meanwhile. So its objects can be ahead of its log. A node that held a backup's moment took a newer snapshot
whenever its replica's log had not reached the cut, and took that for proof that the objects had not either.

**Cure.** A node takes no further snapshot once its store has been filled, or its replica restarted. And before the tool orders the cut, it has the leaders confirm that no overlapping backup has made it, so every first snapshot is older than the cut.
[`recover` had the same fault](recover-from-a-filled-store.md).

**Tests.** `a_backup_keeps_its_moment_though_a_replica_that_holds_it_is_filled_from_the_leaders_store_meanwhile` tears a task without the first rule. The second came of reasoning, and has no test that fails without it.
