# memory-goes-back: a node whose note goes back with its disk can lose commits (cured where the hypervisor has a generation counter, and a stated limit elsewhere)

## How it showed

A review of fc20509 staged it on real processes. A node is frozen, its disk and its note are copied, and it runs on. A second node is cut off, and the first and third commit. The first then goes back to the copy,
as when a snapshot of a running virtual machine is resumed, and the third is cut off. The two that are left elected a leader, and thousands of commits were lost.

## Cause

The note proves that the disk is as the machine remembers it. If the memory has gone back too, the node keeps its identity, and votes as if it had forgotten nothing. Nothing on the machine can tell.

## Fix

**The hypervisor can tell, if it has a generation counter.** The node then [exits before it sends anything](../146-the-generation-counter.md), and its restart counts as a reboot. The rest of this page is about machines without one.

Others can often tell, so they are asked.

- **etcd.** Each node writes how far its disk has got, at most every 1.5 s, and reads that before any replica starts (`control/src/etcd/milestones.rs`). This also finds out a node that has run on another machine.
  A process that is resumed with its machine has no start. But no connection that has been used since the snapshot still works, so a node reads etcd again before it listens to a new one (`node/src/peers/inbound.rs`).
  A replica that has lost its leader uses its connections, to say hello. One that was paused has not, so it makes new ones after a pause of 1.5 s. Those are made at once, but nothing holds a vote back for them.
- **The followers.** Each heartbeat says how far every voter has got. A candidate tells each voter what it remembers of that, and a voter ignores a candidate that is behind its own past (`replication/witness.rs`).
  It also ignores one that lacks the last commit of which it has heard. This needs neither etcd nor a start.
- **The leader,** whose heartbeat names what the follower has acknowledged: see [rolled-back-follower-crashes](rolled-back-follower-crashes.md).

A node that any of them refutes draws a new lineage, and gives up its identity in every cell. It then counts as rebooted.

### What remains, and why

Commits are still lost if all of these hold. A second replica has seen nothing since the snapshot, or has only heard of it and been restarted. The third is not heard first. And etcd cannot tell: it does not answer in
250 ms, or the machine ran for less than one pause between milestones after its snapshot.

With three replicas that cannot be closed. Cut n3 off, and take n2's snapshot. In one run n1 and n2 commit x, n1 stops, and n2 goes back. In the other n2 was only paused, and n1 died. n2, n3 and etcd are the
same in both, and the cell must go on in the second. Only a witness of *every* commit could tell them apart, and that is a fourth replica. With `--replicas 4` any two majorities share two nodes, so one that forgets
loses nothing, except during a change of voters.

**The fix of [death-and-reboot](death-and-reboot.md#what-it-cost) widened this.** If the second replica had rebooted while it was off the roll, the cell used to wait for the third, and kept the commit. Now it goes on and loses it, if the
resumed process has kept its connection to etcd and its lease. We kept that fix, because a routine reboot and a death would otherwise need `recover`, and because an ordinary failover loses the commit in the same run.

For a snapshot, nothing that we know of is left to try:

| idea | what became of it |
|---|---|
| A process that notices a pause asks etcd | Its clocks may go back with it, so it need not notice. A new connection is the sign that does not depend on them, and that is now used |
| Every election waits for etcd | While etcd answers, that tells no more than the check of new connections. While it does not, this is the second run above, and failover would need etcd |
| Fresher milestones | They shorten the last 1.5 s, and [fill etcd](milestones-fill-etcd.md) faster. For any pause, the first run above fits inside it. With none, etcd is the fourth replica |
| A node that finds its connections gone gives up its votes | So does every node after a partition. One partition and one death would then stop a cell |
| The hypervisor's generation counter | It is outside the argument, and is now used. It covers only hypervisors that give one, and no copy of a container or of a folder with its note |

### Advances

With `--advances true` less was needed, and a fourth replica did not help. That is fixed: see [advance-of-an-old-value](advance-of-an-old-value.md).

## What it cost

- One small write to etcd for each node every 1.5 s while it writes its log, and twenty a second at most in a cluster. etcd should [compact its history](milestones-fill-etcd.md). A drained node's key stays.
- A new connection between nodes waits for one read from etcd. If etcd is silent that is 250 ms, and then no read is tried for 10 s. A new connection that carries nothing is doubted after 500 ms, not 200.
- A heartbeat is about ten bytes longer for each voter.
- A node that is refuted counts as rebooted, so if another is dead just then, [the cell waits](death-and-reboot.md).
- Only clocks can order the milestones of two machines. A wrong clock can hide that a node has run elsewhere, or cost a node its votes for nothing.

## Tests

- `a_machine_that_goes_back_loses_no_commit_if_a_follower_has_seen_it_further_on`, and the same with a deposed leader (simulator).
- `etcd_tells_a_node_that_has_run_elsewhere_that_its_proof_is_false` (real processes), and two tests of milestones in `store`.
- `crates/node/tests/process/resumed.rs`, on real processes, with a file in the place of the hypervisor's page.
- `with_four_replicas_a_machine_that_goes_back_loses_no_commit`, the same with whole zones, and the seeds from 700,000,000,000.
- `a_running_node_asks_etcd_whether_it_has_gone_back_when_another_connects` (real processes) puts into etcd what a resumed process would find there. It shows that the node asks. That it waits for the answer is tested in `milestones.rs`,
  and the new connections after a pause in `peers/link`. No real process has been put back.
- The model `witnesses` holds whenever both other replicas have seen something, and finds what remains with `--unwitnessed`.
- The review's stage was run again with its seed, after each of the two fixes, and lost nothing.
- **Expected to fail:** `known_bug_a_machine_that_goes_back_loses_no_commit_though_nobody_has_seen_it_further_on` and `known_bug_no_node_stands_in_beside_a_resumed_process_that_has_never_lost_etcd`.

## Attempts to break it

**A wiped etcd is no witness, and then no snapshot was needed:** see [forgotten-muster](forgotten-muster.md).

A leader that is resumed with its process lost commits with every node up: see [resumed-leader-forks-its-log](resumed-leader-forks-its-log.md).

A resumed process could also take a forgotten milestone for its own, once its own write had been refused. That was found by reading, and mended. Writing its test showed that it was still so if the write got *no answer*, which
is what a resumed process should expect of its dead connections. A milestone now counts as the process's own only if it is exactly one that it has tried, or no later than one that etcd has confirmed. The tests are in `milestones.rs`.

**The check of new connections caused a storm of them.** The receiver sent its first receipt 100 ms after etcd had answered, and the sender looks for a new connection after 200 ms. With an etcd that took 160 ms, two links of a restarted node
were replaced five times a second for as long as we watched: three real processes read their milestones 111 times in 12 s. It happened after one of two restarts, and after no pause, since two checks at once run out of patience and end it.
A sender now waits 500 ms for a connection's first receipt. The same run then had 24 reads both times, as many as it has without a check. `a_new_connection_is_kept_while_its_receiver_asks_etcd` fails without that.

With one node paused for 2 s, and etcd sound, slow or hung, the cluster was committing as before 2 s later, and no node was refuted. A vote that races the new connections after a pause was not staged. Nothing holds it back, as is said above.

The test on real processes and the unit test of milestones were seen to fail with etcd's word ignored. 1,500 new seeds passed, and none refuted a true proof. The simulator has no milestones, so their
behaviour under clock steps and a restored etcd was only read: either can cost a node its votes for nothing, but not over and over.

## Attempts to break it

A model that wrote none of the cure made these, with [the independent check](../170-the-check-after-the-cures.md).
`resumed_snapshot --how unwitnessed` lost nothing with a file for the generation counter, nor with four replicas and no counter.

## The argument, checked

It was checked by an AI model that had not written the argument. **It stands.** Two majorities of three may share only the node that forgot, and the other run is a pause and one death, after which the cell must go on without etcd.
To commit only on all three would close it, and then one death would stop the cell whenever etcd is down.

The same holds for a resumed etcd beside an old disk. Its twin is a dead node and a later power cut that spares etcd, after which the cell is promised to go on. To doubt the map at each change of planner would stop that twin too.
A rule for *empty* disks alone would only narrow the bug.

The check found one thing that could be fixed: [heartbeat-commits-a-stale-tail](heartbeat-commits-a-stale-tail.md).
