# memory-goes-back: a node whose note goes back with its disk can lose commits (narrowed, and open)

## How it showed

A review of fc20509 staged it on real processes. A node is frozen, its disk and its note are copied, and it runs on. A second node is cut off, and the first and third commit. The first then goes back to the copy,
as when a snapshot of a running virtual machine is resumed, and the third is cut off. The two that are left elected a leader, and thousands of commits were lost.

## Cause

The note proves that the disk is as the machine remembers it. If the memory has gone back too, the node keeps its identity, and votes as if it had forgotten nothing. Nothing on the machine can tell.

## Fix

Others can tell, so they are asked.

- **etcd.** Each node writes how far its disk has got, at most every 1.5 s, and reads that before any replica starts (`control/src/etcd/milestones.rs`). This also finds out a node that has run on another machine.
  A process that is resumed with its machine has no start, and hears of it when it next writes there.
- **The followers.** Each heartbeat says how far every voter has got. A candidate tells each voter what it remembers of that, and a voter ignores a candidate that is behind its own past (`replication/witness.rs`).
  This needs neither etcd nor a start.
- **The leader,** whose heartbeat names what the follower has acknowledged: see [rolled-back-follower-crashes](rolled-back-follower-crashes.md).

A node that any of them refutes draws a new lineage, and gives up its identity in every cell. It then counts as rebooted.

### What remains, and why

Commits are still lost if the replica that is behind saw nothing after the snapshot, the third is out of reach, and etcd cannot tell before the vote: it is out of reach, or was last told before the snapshot, or the
process was resumed and votes first. A leader that is resumed in its own term is [a bug of its own](resumed-leader-forks-its-log.md).

With three replicas that cannot all be closed. Cut n3 off, and take n2's snapshot. In one run n1 and n2 commit x, n1 stops, and n2 goes back. In the other n2 was only paused, and n1 died. n2 and n3 are the
same in both, and the cell must go on in the second. Only a witness of *every* commit could tell them apart, and that is a fourth replica. With `--replicas 4` any two majorities share two nodes, so one that forgets
does no harm, except during a change of voters.

Left to try: a hypervisor's VM generation id, which would tell a resumed process at once where there is one. Or every election could wait for etcd, which would close all but the last 1.5 s, and would end
the promise that failover needs no etcd.

## What it cost

- One small write to etcd for each node every 1.5 s while it writes its log, and twenty a second at most in a cluster. etcd should [compact its history](milestones-fill-etcd.md). A drained node's key stays.
- A heartbeat is about ten bytes longer for each voter.
- A node that is refuted counts as rebooted, so if another is dead just then, [the cell waits](death-and-reboot.md).
- Only clocks can order the milestones of two machines. A wrong clock can hide that a node has run elsewhere, or cost a node its votes for nothing.

## Tests

- `a_machine_that_goes_back_loses_no_commit_if_a_follower_has_seen_it_further_on`, and the same with a deposed leader (simulator).
- `etcd_tells_a_node_that_has_run_elsewhere_that_its_proof_is_false` (real processes), and two tests of milestones in `store`.
- `with_four_replicas_a_machine_that_goes_back_loses_no_commit`, and the seeds from 700,000,000,000.
- The review's stage was run again with its seed, and lost nothing.
- **Expected to fail:** `a_machine_that_goes_back_loses_no_commit_though_nobody_has_seen_it_further_on`.

## Attempts to break it

A leader that is resumed with its process lost commits with every node up: see [resumed-leader-forks-its-log](resumed-leader-forks-its-log.md).

The test on real processes and the unit test of milestones were seen to fail with etcd's word ignored. 1,500 new seeds passed, and none refuted a true proof. The simulator has no milestones, so their
behaviour under clock steps and a restored etcd was only read: either can cost a node its votes for nothing, but not over and over.
