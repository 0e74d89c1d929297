# Replaced tests, checked

An AI model that had not written the changes asked two things of each: was the old test wrong, and not the runtime, and is the new one as strict? A verdict is from reading, unless it names a run.

**Two changes hid a fault of the runtime:** the choice of disks in `faults.py`, and the bound in `packing.rs`. A third, the restored world's operator, excuses an open bug.

## The three tests of runaways

**The old tests were wrong, and the new ones are as strict.** If the first `stray` ran away, none committed, and `not_found` was the right answer for its wallet.
A payment of 0 now creates it. It must still hold exactly the acknowledged commits, and a lost wallet still fails. The three ran once, and passed.

Reading shows two more ways to fail by chance. Neither was seen:

- They demand the cause's words. A handler that gets under 250 ms of a core in 3 s is reported as blocked, even if it loops. A larger `--handler-blocked-ms` for the two that do not block would end that.
- `stray` runs away only on an extra thread, and nothing forces it onto one. That must happen within 120 s, where all three tests took 11 s together.

## The check from outside

[Page 266](266-listings-and-three-faults-of-the-check.md) describes these.

| change | verdict | reason |
|---|---|---|
| `judge_operations.py` and `operate.py`: a task may have run twice once a lost node has logged a new lead | The old judge was wrong. As strict | [The manual](../docs/operate/recovery.md#the-procedure) lets such a task remain with another outcome, and nothing promises that an election takes 0.25 s. A node logs its lead before that leader exists. Without such a line nothing is excused, so a change of the log's words cannot cause a pass. As before, the excuse is not tied to the task's own cell. One run of a debug build passed, and its first lead came 0.17 s after the cut |
| `stages/dismissals.py`: the leader goes unheard before it goes deaf | The old stage was wrong. As strict | All 24 unanswered tasks had taken effect, so the stage had not made the entries that it wanted kept. The demands are the same. It may still fail by chance: if the second cut comes an election later, the node may hear its successor, and drop those entries. To end that, cut both ways first, and then send tasks on sessions that were idle |
| `faults.py`: further harm goes to a node whose objects still have damage | **The old check was right. Undone** | It emptied a disk only when every node was ready, and [the manual](../docs/operate/monitoring.md#health-and-readiness) says that any one may then get a new disk. The world stopped for good. That is the runtime's bug ready-before-scrubbed, and the change kept the check from meeting it. The check's row O4 now says that it was broken |

## Tests that were loosened earlier

| change | verdict | reason |
|---|---|---|
| `packing.rs` lost its bound of five cells (5a87b0ef, 9091c686) | **The old test was right** | With the bound put back it fails: six cells work where the manual says three. The bound is back, as the `known_bug_` test of [split-takes-every-cell](bugs/split-takes-every-cell.md) |
| A restored world's operator may run `recover` (d21d4474, d8dc5762) | As strict on loss. **Weaker on progress** | The wait is [waits-after-a-wipe](bugs/waits-after-a-wipe.md), a fault of the runtime. It is not hidden: the guarantees state it, and the simulator demands its cause and excuses it in other storms too. So it stays. Once that bug is cured, drop `may_hide_a_move` from `recover_if_asked`. The five seeds are in `failed-seeds.txt` |
| `a_small_change_to_a_large_object_does_not_write_the_object_again` bounded no bytes | The old test named a file of the old store. The new one was weaker, and is **now as strict** | Copies that were appended to the one large file would have passed. All the store's files together must now be under twice the object's size. It ran, and passed |
| The first two tests of `stuck.rs` use one account, not four (96736104) | The old tests were outdated. **Weaker** | Three players no longer bar a task for all. So these do not show that a bystander's timer outlives such a ban, or goes first after a restart. That ban now takes over 30 runaways, the node restarts itself at 32, and it first lasts 5 s. A test without chance needs the bans on a clock that it controls |
| Two more verdicts count as catching a planted bug (fab40938) | The old lists were wrong. As strict on the runtime | Both are real violations, and which check speaks first depends on the order of packets. To show that the later check would catch each too, the earlier one would have to be turned off |
| `successors` waits 10 s before the stalls (40b929f5) | The old test was outdated. As strict after those 10 s | A node that has just started gets no extra lead, which cured a real fault and has its own test. The assertions are the same |
| A test of the kit waits 5 s before no trace of a key is left (a0a90f86) | Weaker by that wait, and by no promise | The account lists the key for that long. To be as strict, it would also check before the wait that this list is the only trace |
| A test of the kit waits 200 ms more for an erasure | **Not checked** | We did not find the commit. The manual gives an erasure no deadline |
| The shop's service answers by the sixteenth try (ad20665f) | The old test was wrong. As strict | Its dice could fail a call until the documented pauses passed its deadline. The dice, the deadline and the assertions are the same |
| The idle cells' 65 ms are timed after a wait of 5 ms | Narrower, and by no promise | The wait lets a last heartbeat arrive. The manual promises no 65 ms, and another test bounds an idle failover at 1.4 s. A suspicion that crosses a heartbeat would need a scenario of its own |
| etcd is down until a dismissal (51b3d1a5) | The old test raced with the planner. The assertions are as strict | A node that has its seat back need not be dismissed. That order is no longer met here, and would need a scenario that holds back the node's map. We did not reproduce the failure either |
| 266b3885 and 989f7a7b | Both hid faults, and were undone before | See [page 215](215-the-check-of-batches.md). We did not check them again |
