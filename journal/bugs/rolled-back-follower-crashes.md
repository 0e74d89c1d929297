# rolled-back-follower-crashes: a node that had gone back panicked at every start

## How it showed

A review of fc20509 put back a follower's disk together with its note, in the simulator and on real processes. The node stopped at every start, with "to_commit 37 is out of range [last_index 26]".

## Cause

A heartbeat's commit is at most what its receiver has acknowledged, so Raft asserts that the log has it. That was proof that the machine had gone back, and it was thrown away with the process.
The note still matched at the next start.

## Fix

The replica looks at the heartbeat first (`replication/witness.rs`). The heartbeat also names the term of that entry, so a log that is long enough but has other entries is noticed too.
The node then draws a new lineage, and every replica on it gives up its identity and catches up as a learner, as after a reboot.

## What it cost

Heartbeats use a field that Raft leaves empty.

## Tests

- `a_machine_that_goes_back_with_its_memory_is_set_right_by_its_leader` (simulator) panicked before the fix.
- `a_machine_that_one_cell_finds_to_have_gone_back_loses_its_votes_in_all` (simulator). Every seed also asserts that no true proof is refuted.
- The review's staging on real processes was run again, and the node ran on.

## Attempts to break it

The review's own simulator test passes unchanged. In 3,000 random runs, nodes that had forgotten nothing were also given a new lineage while they ran, leaders with tasks in flight among them. None lost a commit or panicked.
No run of the simulator saw a replica refute a true proof.
