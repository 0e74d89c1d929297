# resumed-leader-forks-its-log: a leader that went back with its memory lost commits, with every node up

Fixed. After [memory-goes-back](memory-goes-back.md) has lost commits, their last copy can [still be overwritten](#what-is-left), which is open.

## How it showed

It was found in the simulator, in an attempt to break the witnesses of [memory-goes-back](memory-goes-back.md). A leader's machine is resumed from a snapshot that lacks five commits, and takes a task at once.
One of the five was then gone. No other fault was needed: all three nodes ran, the other two had every commit, and they had elected a new leader.

## Cause

The resumed process still leads, as far as it knows. So it gives its new entry the term and the index of one that it has forgotten. Raft takes two such entries for the same. The new leader sent only what came after it,
the replica applied the wrong one, and it answered from that when it was handed the lead again. If there was no new leader, the follower's answer was taken to acknowledge the new entry.

The witnesses did not help. They spoke only in requests for votes and in heartbeats, and a replica that was refuted gave up its identity but kept its log.

## Fix

The first fix had appends and their answers say how far the receiver had got, and had a refuted leader drop what it had proposed. That left three cases: the process restarts before it is refuted; the replica that
speaks to it has been restarted, and remembers nothing; or it joins a muster, or wins a later term with its longer log. All have one cause, so that is now cured.

- **Marks** (`replication/marks.rs`). Each replica keeps a 64-bit digest of its log up to each entry. A checkpoint stores one, and a start computes the rest. Appends, their answers, heartbeats, offers of snapshots, votes and
  hellos name entries with their digests. Raft never sees a message that names another entry of the same term and index.
- A leader counts an acknowledgement only if it has the very entry that is named. Raft itself does not look.
- Only the longer of two logs can be compared with the other. So a vote names the voter's last entry, and the candidate checks it. It also names the last commit of which the voter has heard, and no log that ends before that gets the vote, not even its own.
- A follower takes no append from a leader that is behind its own past, and tells it so in the answer to its next heartbeat.
- **Who gives way** (`replication/forks.rs`). The disk records the last term in which it has led. On a fork in that term, beyond what it knows to have committed, the replica drops its entries of that term, and its identity.
  Whatever of those has committed is on another replica too.
- Nobody else drops anything on a fork. If a follower that had seen nothing since the snapshot has taken the new entries, either branch may have committed. The two followers then do not vote for each other,
  join no muster, and [say so](../../docs/operate/recovery.md#logs-that-have-forked).

That follower can still help the resumed leader to commit, or elect it. This is what remains of [memory-goes-back](memory-goes-back.md). The replica with the old branch then stays out. Once it has seen a commit of the other branch, it notes that
on its disk, and takes no snapshot.

Three more ways of losing that last copy were then staged, and each did lose it.

- **It came back after the others' logs had moved on,** and took a snapshot. Each replica now keeps the marks of the 16,384 entries that follow the last which an absent voter has acknowledged, when it drops the entries.
  A replica that pulls a snapshot shows its last mark to all the others, and gives up the pull if one of them has committed another.
  Those marks were at first only in memory, so restarts lost them. Each checkpoint now saves them, between its books and its digest. A snapshot so brings them along, and its receiver compares them with its own log before it installs anything.
- **Its seat had gone to another node,** so the leader had it erased, even if it had noted the fork. A leader now dismisses no replica whose hello shows a fork, and one that has noted a fork does not obey.
- **A voter had gone back, and given one term two leaders.** The first was restarted, took the fork for its own doing, and dropped a commit. Each entry now names the node that proposed it. A leader that has been restarted gives way only
  when the other replica names it as the leader of the other branch. One that has not been restarted knows what it has acknowledged, and drops only the rest.
  At first it also gave way if the other had no entry of that term left, and named nobody. That lost the commit again. It now stays, and replicas keep each term's leader with its marks, so that they can still say.

## What is left

**A branch of an earlier term is still replaced in silence if its replica [does not know that it committed](fork-across-terms.md#what-is-left).**

A branch of the same term that no kept mark overlaps is not recognised. It is [not erased](erased-without-proof.md) when it is dismissed, and is [preserved](snapshot-without-proof.md) before a snapshot replaces it.

**No cure is complete.**

- *A branch of an earlier term* looks like any tail that a deposed leader has left, [unless something says that it committed](fork-across-terms.md).
- *A fork can begin at any entry that the others did not see acknowledged,* and the resumed process does not know that it has begun one. So a record of terms, proposers or processes is the same on both branches.
  It takes a digest for each such entry, and any bound on those leaves a branch that is not recognised.

## What it cost

- One xxh3 of each entry on each replica, and 24 bytes of memory for each entry in the log. That was not measured.
- About 13 bytes in each append and each answer, and up to three times that in a heartbeat or a vote. Eight bytes at the end of a checkpoint's books. Older backups lack them, and a restore does not read them.
- A leader saves its state once more when it is elected. A refuted one writes its log since the last checkpoint once more.
- A fork between two followers needs an operator, even if neither branch had been acknowledged. No snapshot ends that any more.
- Each checkpoint and snapshot has 11 bytes for each kept mark, in a young world. On real processes, 40 s of one node's absence took the busiest cell's checkpoint from 5 KB to 150 KB, with 12,679 marks.
  They stay when the voter is back, and with all present a checkpoint adds a few. So an old, busy cell will have all 65,536: by arithmetic 0.7 to 1.3 MB, as its indexes and terms grow.
  The format keeps its number: a checkpoint without marks reads as having none, and 06d371e passes over them.
- Up to 1.5 MB of kept marks in a replica. Two bytes and their framing in each entry, in a field that entries have always had, so the format is the same. Entries from before name no leader.
- It raised the wire to 8. Each request for a piece of a snapshot comes with a small packet to each other replica.
- A checkpoint with marks has a few more bytes for each term among them. By reading, a resumed leader that has been restarted needs an operator if no other replica can name it, as when their entries and checkpoints are of 06d371e.
- A replica that keeps a branch stays on its node until an operator empties the folder.

## Tests

- `a_forgotten_branch_is_kept_though_its_replica_returns_after_the_log_has_moved_on`, `..._is_no_longer_needed` and `neither_of_two_leaders_in_one_term_takes_the_fork_for_its_own_doing` failed before their fixes.
- So did `a_forgotten_branch_is_kept_though_all_who_could_compare_it_have_been_restarted`, `..._every_answer_to_its_mark_is_lost` and `..._none_of_the_cells_disks_has_seen_the_fork`.
- `the_first_of_two_leaders_keeps_its_commit_though_the_others_have_no_entry_of_that_term_left` was an expected failure. Its check now also accepts a branch that is all in the replica's checkpoint, as it is in one of its seeds.
  `a_resumed_leader_that_has_been_restarted_gives_way_to_followers_that_have_only_a_checkpoint` shows the other side.
- `a_forgotten_branch_is_kept_though_it_is_all_of_a_term_of_its_own` failed until [fork-across-terms](fork-across-terms.md) was fixed. **Expected to fail:** `known_bug_a_branch_of_one_commit_is_kept_though_its_replica_died_as_it_committed`.
- `a_leader_that_is_resumed_and_then_restarted_does_not_take_its_new_entries_for_its_old_ones` was the expected failure, and passes unchanged.
- `scenarios/forks.rs` has the other cases: restarted followers, with and without checkpoints, a later term, a muster, a follower that has only heard, and two followers on different branches. `planted.rs` demands that they fail with `trust-term-and-index`.
- The seeds from 790,000,000,000 resume a process under load, and catch that planted bug. Every seed now checks, from the disks, that no two replicas apply different entries of one term and index.
- The model `witnesses`, with a test for each rule.

Nothing stages this on real processes, since we cannot put one back.

## Attempts to break it

- The model found a hole in the first draft. A leader that had forgotten a whole term, and whose log had grown again, was elected by a follower that compared only indexes. That is now a rule, and a scenario.
- The new seeds found [resumed-recording](resumed-recording.md).
- 1,200 more seeds failed once, at 790000001811, and the check was wrong: it read a log that a snapshot had just replaced. It now starts afresh after each snapshot and each start.
- We looked for an honest replica that drops an entry on which a commit has counted. It takes two leaders in one term, and so a voter that has gone back unwitnessed, after which commits are lost in any case.
- To give way only when named was first tried without keeping the names. Seven of fewer than 600 seeds then failed, such as 790000004333. In that one, the only one read, the resumed replica stayed out for good. With the names, the same seeds passed, among 1,500.
- With marks in checkpoints, two of 3,500 seeds failed, for want of progress. One did so without them too, and the other was [hail-comes-late](hail-comes-late.md).

By an AI model that did not write the fix:

- **The last copy of the old branch was erased.** Its replica had seen the fork and said so, but as soon as the leader had dropped that part of its log, it took a snapshot, and the warning went away. It now refuses, also after a
  restart, and logs an error. `the_last_copy_of_a_forgotten_branch_is_not_replaced_by_a_snapshot` fails without that.
- That scenario also follows the operator's instructions. To keep the old branch, two replicas must be emptied, and the cell then waits for `recover`. The instructions did not say so. `recover` itself was not run there.
- **No false fork was found.** Every seed now fails if a replica reports a fork though no machine has gone back. 1,300 seeds with backups, `recover`, plots, rollbacks and strains passed, and so did 1,300 with a resumed process.
  None panicked, and none stalled.
- Only read: the commit that was heard of cannot keep out a candidate that Raft could elect, since such a one has every commit, and `recover` and musters make the replica forget it. But where it does keep one out, `status` gives no reason.
- It was read, and later staged, that two leaders in one term each take the fork for their own doing. That and two more are [above](#fix). The model `witnesses` does not have their fixes.
- **Samples and kept marks stranded no honest replica,** in 150 runs by another AI model, with 3 and 5 replicas and hardly any log retained. Three times in each, a leader or a follower was cut off under load, and came back to a snapshot: as it was, after another's reboot, with an old disk, or after a `recover` that had given it up.
- Entries now name their proposer. On real processes under load, this build went on from the folders of 06d371e, and that build from this one's (`stage.py older_wire`, seeds 61001 and 61002). That found [refused-for-a-past-build](refused-for-a-past-build.md).
- **Marks in checkpoints were tried on real processes,** under the independent check's load and judge. Three nodes went from 06d371e to this build, back, and forward again, once by full stops and once by crashes. One node was away for 25 or 40 s
  before the way back, and the old build then served checkpoints that had up to 2,410 marks. Each build's `restore --check` took the other's backups. `operate.py` passed twice with `recover` in place and a restore, one of them by 06d371e.
  `backup --salvage` after a `recover` gave a backup that both builds found whole. It was not restored.
- **Inherited marks stranded no honest replica,** in 400 simulated runs with 3 and 5 replicas and 7,000 snapshots, half of them with the fix of [forks across terms](fork-across-terms.md). Four times in each, a replica was cut off under load, and came back:
  after the others' restart, after their reboot and muster, with an old disk or a short log, or after a `recover` that had given it up. These tests were not kept.
- **The last copy was erased when its cell was retired,** though its replica had noted the fork: the map's word was enough. It now stays, and says why. `a_forgotten_branch_is_kept_though_its_cell_is_retired` failed first.
  A replica that was away until then was [erased too](erased-without-proof.md).

A second AI model read the rule that a restarted leader gives way only to a branch that names it, and found nothing. A third broke it:

- **A restarted leader dropped the last copy of ten commits.** It had made them after it was resumed, with a follower that then lost its disk. The old branch named it, and a restart had made Raft forget those commits, though its entries told of them.
  It now drops nothing that they tell of: `a_restarted_leader_does_not_give_way_with_the_last_copy_of_what_its_log_says_has_committed` failed first. So it stays out, as it would have without the restart.
  By reading, it can still drop the last few, which [no entry tells of](fork-across-terms.md#what-is-left). A fourth AI model only read this fix, and found no new bug.
- **A restarted leader stayed out for good,** in seed 790000020143, one of 150 new ones. It saw its fork in a snapshot's marks. The others no longer had that mark in memory, so they answered no sample, and nobody named it.
  It now reads the name from the snapshot. The seed failed without that, and is in `failed-seeds.txt`. It was not staged as a scenario.
  A fourth AI model only read it. It drops what an answer to a sample would have made it drop, by the same rule. So those last few commits can now be dropped on a snapshot's word too.

## The argument, checked

It was checked by an AI model that had not written the argument. **It stands for noticing the fork:** no disk says that the entry committed, so the cell is just as after a failover in which it had not.

It shows only that the entry must be *replaced*, and not that its last copy must go. So an attempt was built: before an append replaces any entries, the replica's data is [preserved](snapshot-without-proof.md).
That rule fired for the lost branch in the expected failure with `recover`. But it also fired 30 times in 100 plain seeds, in which no machine goes back.
In 24 the replica had itself proposed that tail, and had run since, so those could be spared. The other 6 could not.

It was given up. Each is a copy of a whole replica, which no node deletes, and a node that has no room for it stops. So ordinary faults would fill sound disks, and each would look like a loss, with no commit saved.

The check also asked what a heartbeat can commit, and found [heartbeat-commits-a-stale-tail](heartbeat-commits-a-stale-tail.md).

## Keeping only the replaced entries

That was built too, and is [kept as a patch](resumed-leader-forks-its-log.patch). Each log keeps the last 16 tails that appends have replaced, in the same write, and a reader lists the values in an entry.
It was wired into the simulator's disk, where the two expected failures run, and not into the real store or a command. Each of the two ran with both its seeds, and through a power cut of all nodes.

| question | result |
|---|---|
| Is the lost entry kept? | Yes, in 8 runs of 8. The cell still goes on without it, `recover` still chooses, and no fork is reported |
| Can its value be read, if the task made the object? | Yes, in 4 of 4 |
| And if it added to a list of 200? (`EARLIER=200`) | **No, in 4 of 4.** The entry has only a delta to the object's bytes at the fork |
| Does it last? (`FAILOVERS=20`) | **No.** It was pushed out by 18 ordinary failovers with a task in flight, in both runs that got so far |
| Does it stand out? | **No.** 200 plain seeds, which lose no commit, kept 74 tails. They were small: 147 entries and 14 KB in all |

So it was not kept. The live world does not keep the version to which a delta applies. To keep that as well takes the store's objects and the log since their checkpoint, which leads back towards the whole copy.
Nothing tells the operator to look, or tells a lost commit from a task that was never acknowledged. So without a bound the tails pile up, and with one ordinary faults delete the one that matters.

Each kept entry also held the player's session. No erasure was run on it. By reading none would reach it, and unlike the log, a tail in a calm cell never goes.
