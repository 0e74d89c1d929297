# resumed-leader-forks-its-log: a leader that went back with its memory lost commits, with every node up (narrowed, and open)

## How it showed

It was found in the simulator, in an attempt to break the witnesses of [memory-goes-back](memory-goes-back.md). A leader's machine is resumed from a snapshot that lacks five commits, and takes a task at once.
One of the five was then gone. No other fault was needed: all three nodes ran, the other two had every commit, and they had elected a new leader.

## Cause

The resumed process still leads, as far as it knows. So it gives its new entry the term and the index of one that it has forgotten. Raft takes two such entries for the same. The new leader sent only what came after it,
the replica applied the wrong one, and it answered from that when it was handed the lead again. If there was no new leader, the follower's answer was taken to acknowledge the new entry.

The witnesses did not help. They spoke only in requests for votes and in heartbeats, and a replica that was refuted gave up its identity but kept its log.

## Fix

- An append and its answer also say how far their sender has seen the receiver get. A replica that has proposed in its present term compares that with its commit, since its log may have grown again.
- A replica that is refuted, by a replica or by etcd, drops the entries that it has proposed and not seen commit (`Group::drop_own_proposals`). An honest one loses nothing by that, because no commit has counted on them.

### What remains

The wrong entry stays, with the same result, in these cases. Only the first has been run.

- The process is restarted after it has proposed, and before it is refuted. The next one does not know how far its log had committed.
- The replica that first speaks to it has heard no heartbeat since the snapshot, for example because it has been restarted, and etcd does not tell first.
- It has joined a muster first, or it has gone on to a later term with more new entries than it has forgotten.

Left to try: a checksum in each entry that covers the one before it, so that no two logs can be taken for one. That would close all of these.

## What it cost

A few bytes in each append and each answer, in a field that Raft leaves empty there. A refuted leader writes its log since the last checkpoint once more.

## Tests

- In the simulator, both losing a commit before the fix: `a_leader_that_is_resumed_in_its_own_term_commits_nothing_over_what_it_has_forgotten` and
  `a_leader_that_is_resumed_after_an_election_does_not_take_its_new_entries_for_its_old_ones`. They run one seed twice, to have an earlier copy of a process. Nothing stages this on real processes.
- **Expected to fail:** `a_leader_that_is_resumed_and_then_restarted_does_not_take_its_new_entries_for_its_old_ones`.
- 3,000 random runs gave honest nodes a new lineage while they ran, leaders with tasks in flight among them, and lost nothing. That was a script, and is not kept.

## Attempts to break it

It was read, and its tests were run. No new case was staged. We looked for an honest replica that is refuted, or that drops an entry on which a commit has counted, and found none.
A later leader can count on it only after it has taken an entry of the later term, and then it drops nothing. The store cuts the log, writes it again and saves the new identity in one batch.
