# fork-across-terms: the last copy of lost commits was overwritten by a later term

Fixed, if the replica knows that they committed. [The rest](#what-is-left) is open.

## How it showed

The independent check's stage `forked_logs` found it on real processes (seeds 72004 and 72006). A node [goes back with its memory](memory-goes-back.md), unwitnessed, and goes on with one that has seen nothing.
The third has commits of term 2, and the other two write in term 3. The third reported no fork. After a reboot of all, its branch was replaced, by appends in four cells and by a snapshot in one.
The operator chose the old branch [as the manual says](../../docs/operate/recovery.md#logs-that-have-forked), `recover` succeeded, and the world was that of the new branch.

## Cause

[Marks](resumed-leader-forks-its-log.md#fix) showed a fork only between entries of one term and index. Entries of different terms were left to Raft, which replaces a tail that has not committed.
Raft does not replace what it knows to have committed, but a snapshot did, and a restart made it forget all commits since the last checkpoint.

## Fix

- **Each entry says how far its leader had committed,** beside the name of its proposer. So a log still knows after a reboot, with no further write. Raft is not told, and applies entries when it always did.
  A cell that may yet be founded again from nothing says nothing.
- **No known commit is replaced** (`Group::undoes_commit`). An append, a heartbeat or a snapshot that names another entry at or before it is a fork, whatever the terms. Raft never sees the message. Beyond it, Raft truncates as ever.
- Hellos and samples carry the sender's known commit, so the fork is seen before a muster, and before a snapshot has been pulled. The two then join no muster, and do not vote for each other.
- A replica notes on its disk that it is stranded as soon as it sees the other commit, unless it is being led and is pulling no snapshot. That note also counts as knowledge of its own commit.
- Only commits of one era are compared, since `recover` gives up those of earlier ones. An old copy of a disk needs no rule: its commits are the start of everybody's.

## What is left

**A replica that does not know that any entry of its branch committed still gives it up in silence.** A follower learns of a commit with the next entry or heartbeat. A disk learns with the next entry or checkpoint.
So this is a branch that was all in flight at once, whose replica then lost its leader, or was restarted before it met the others.

No cure is complete. A follower takes an entry, acknowledges it, and is cut off. In one run the leader commits, answers, and goes back. In another the acknowledgement is lost, and nothing goes back.
The follower has seen the same in both, and the others can have too. In the second Raft must replace the entry, as after any failover, so it does in the first.
To write each commit down before it is answered would close this for a leader only, and add a sync to every task. That was not built.
Nor was a narrowing: a leader could log an empty entry after its last commit, so that the disks of an idle cell learn of that. It would keep more last copies, but prevent no loss.

`recover` cannot tell either. With a survivor of each branch it goes on from the later term.

A branch whose marks the others have dropped [is recognised by its term](marks-pushed-out.md), for 16,384 elections.

## What it cost

- A byte in each entry, or two if over 127 are in flight. The format is the same: older entries tell of no commit. A mark more in each hello and sample.
- Such a fork now needs an operator. If all reboot before one has come, the cell may wait, where the later term used to win.
- By reading: a replica of the branch that is chosen may have noted that it is stranded too. That lapses with its next entry, but if it needs a snapshot first, its folder must be emptied.

## Tests

- `scenarios/branches.rs`: the replica is cut off, dies or restarts, and meets the others in appends, in a muster or by a snapshot. Then all reboot. `planted.rs` demands that each fails with `trust-term-and-index`, which takes this rule out too.
- `a_forgotten_branch_is_kept_though_it_is_all_of_a_term_of_its_own` was an expected failure, and passes unchanged.
- **Expected to fail:** `known_bug_a_branch_of_one_commit_is_kept_though_its_replica_died_as_it_committed`, and `known_bug_recover_keeps_a_branch_of_one_commit_whose_replica_died_as_it_committed`.

## Wrong guesses

- At first the note of being stranded kept out only snapshots. A replica that had known of its one commit only in memory saw the fork, rebooted, and lost it to an append.

## Attempts to break it

- `forked_logs` passed on real processes, once with each `--how`: the fork was reported, also after a reboot of all, and `recover` gave back the old branch whole.
- 2,800 seeds passed, 700 from each of four ranges, and none reported a fork that was not there.

**A second AI model broke it twice,** in the simulator. Both tests are in `branches.rs`. Without the repairs each ended in "the branch has been erased".

- **The replica had lost its seat, and its branch was the longer.** The leader could not compare the commit in its hello, and had it erased. A leader now dismisses nobody who knows of a commit beyond its own. It sends a sample instead,
  and the replica notes that it is stranded: `the_longer_branch_is_not_erased_for_having_lost_its_seat`.
- **`recover` was run with a survivor of each branch.** It succeeded, and the later term won, since commits of an earlier era are not compared. A replica that sees a fork now joins a decree's muster only if the decree leaves the other out.
  So `recover` gives up and points to `status`, and the operator must empty one side first: `recover_does_not_choose_between_survivors_of_two_branches`.
  It [still chooses the later term](#what-is-left) if no survivor of the other branch knows of a commit on it.

No honest cell reported a fork in these runs, which were not kept:

- 120 foundings of a world with 1 to 4 replicas, with crashes, power cuts and a minority of emptied disks. All settled.
- 120 more, with any number of emptied disks. One did not settle. It had one replica, whose only disk could be emptied, and it was not looked into.
- 24 runs with 2 to 4 replicas, each with two recoveries from a lone survivor, after which the lost nodes returned.

Only read, with nothing found: entries of 06d371e, a pending snapshot, a restore, and the founding of a new cell in an open world.

**A third AI model broke both repairs,** in the simulator. Each test ended in "the branch has been erased" before its fix.

- **A survivor was restarted while `recover` waited.** The other no longer heard it, forgot the fork, and joined the muster that had been called. The first joined as it came back, before any hello. A replica now remembers a fork for as long as a decree
  names the other, unless that one is blank: `nor_does_it_choose_if_one_of_them_is_restarted_while_it_waits`. With either side emptied, a second `recover` founded the cell at once.
  By reading, a fork that ends in another way counts until 6 s after `recover` has given up. If both were restarted, [it still chose](recover-chooses-after-restarts.md).
- **The replica had lost its seat before the others wrote a checkpoint.** They kept marks only for voters, so they had none for it, and had it erased. They now go on keeping them for a node that has lost its vote:
  `a_branch_is_not_erased_though_the_log_moves_on_only_after_it_has_lost_its_seat`. So each seat that moves adds 16,384 marks to a cell's checkpoints, within the same bound of 65,536, where they push out older ones.
  Who has lost a vote is only in memory. By reading, a replica that is restarted before it has saved those marks, or that joins later, does not keep them.

**A fourth AI model only read the first of those fixes,** and found no new bug. The second was staged, with 17,000 commits after each move of a seat. The branch outlasted two more moves, and **was erased after three**:
that is [marks-pushed-out](marks-pushed-out.md).
The sizes of checkpoints and snapshots were not measured. Their 1.5 MB of marks are far below a frame's 64 MiB.
