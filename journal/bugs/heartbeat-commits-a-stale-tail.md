# heartbeat-commits-a-stale-tail: a resumed replica applied entries that had never committed

The simulator found it on aac4964a, as the [seed that nobody traced](../166-long-simulator-runs.md), `resumed-process+moves+talk+packed/9187529`. The author of this fix found the cause by reading, and then in that seed.

## How it showed

A leader is cut off with a tail that has not committed, and its running machine is copied. It returns, and acknowledges the new leader's entries in place of that tail. Then it goes back to the copy.
It applied the old tail, reported a fork, and waited for an operator, though no commit had been lost. In the seed the two sound replicas also noted that the cell had left them behind.
An operator who chose the wrong branch would have lost commits.

## Cause

A heartbeat tells a follower to commit as far as it has acknowledged, and Raft commits whatever the log has there. [Marks](resumed-leader-forks-its-log.md#fix) guard that, but the leader had dropped that entry from its log,
so it sent neither its mark nor its term. The follower took the lack of a contradiction for agreement.

## Fix

A heartbeat commits only an entry that it names by its mark (`Group::step`). Any other still shows that the leader lives, and still refutes a follower whose log is too short.

The other messages that carry a commit were read for the same mistake. An append without a mark is dropped. Votes and snapshots name the entry's term.
A resumed *leader's* heartbeat goes only as far as the follower has acknowledged to it, before the snapshot or with a mark since, so it commits no forked entry.

## What it cost

Nothing that we know of. Such a follower is behind the leader's log, and needs a snapshot anyway. A replica that has already reported such a fork still needs an empty folder.

## Tests

`a_heartbeat_commits_no_tail_that_has_come_back_with_a_machines_memory`, in the simulator, failed before the fix. The seed fails on aac4964a, and passes there with this fix alone. No real process has been put back.

## Attempts to break it

An AI model that had not written the fix ran three nodes under a checked load, with one behind a link of 3, 8 or 40 Mbit/s and log limits of 1 MiB, through 18 wipes, pauses and cuts. The checker found nothing wrong in 65,163 committed tasks. It did not read the change, and put no process back to a copy of its memory. So this shows only that replicas still catch up.
