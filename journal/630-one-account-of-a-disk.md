# One account of a disk

## The problem

Nothing that wrote to a node's disk looked at how much was free, but for a replica that was being built. So [a slow follower](bugs/slow-follower-fills-the-leaders-disk.md) or [plain growth](bugs/growth-fills-a-disk.md) stopped nodes,
and the one check that there was [kept voters out for good](bugs/full-voter-never-catches-up.md).

## The design

One thread reads the disk, every 100 ms, or every 20 ms once under 1 GiB is spare. `host::Account` takes from what is free all that the replicas have yet to checkpoint, and twice what was logged in the last quarter of a second.
The rest gives one of six steps of `Fullness`, and everything else goes by that step. [The manual](../docs/concepts/overload.md#full-disks) has the table.

- Followers give their step with each answer to a heartbeat, and cells with each mail. A task may write to a borrowed object, and that ends up on the lender's disks.
- Whether a task adds data is known only when its handler has run. Its writes are still private then, so it is thrown away like an attempt that lacked an object, and its session does not move. With room, that costs a task one test of a flag.
- Room for the largest merge of heads is kept free. A deleted small object frees nothing until its cell's heads are merged, so a disk that was allowed to fill further could never be emptied.

## Options

**What a full follower means to its cell.**

| | for | against |
|---|---|---|
| Go on with the majority | One bad machine stops nothing | The follower falls behind, and then has no room for a snapshot. Growth would silently cost the cell a replica, for good |
| Wait for it | No replica is lost | Another program that fills one disk stops growth in all of that node's cells |
| **Wait only if the node's own data is most of what fills it** | Both of the above | One more flag |

**Which tasks are refused.** To refuse every write would stop a whole game where only its growth needs to stop. To refuse only growth lets an overload of rewrites use up the reserve, with log and garbage. So there are two steps.
Hooks may add 1 KiB, since a login writes, and nobody can delete anything without one. That, and logins, [end at a later step](bugs/reads-with-ids-wedge-a-full-world.md).

**The log's old files.** `raft-engine` deletes only its oldest files, and copies out what is live in them once a cell has stayed there for nine purges.

- To call its purge only when little would be copied does not work: it then also counts towards those nine, and copies the newest seven tenths.
- To copy a laggard's log whenever that frees twice as much only moves the trouble. The copies are compacted all at once, and no file goes meanwhile.
- **So the store chooses the files itself** (`log/occupancy.rs`), and has the engine empty just those. It copies little at a time, and never more in all than the log's usual size. A kept log is not copied. It holds on to the other cells' dead entries, so its bound is one for the whole node.

These were weighed on paper, and only the last of each was built. Three first tries failed:

- A dead file's gain was at first allowed to pay for copying the live ones after it. A kept log was then still written 1.4 times over.
- The log was let go at 1 GiB for each replica, and came within 3% of its bound before it had been purged. It now goes at three quarters of that.
- Garbage was collected once it was a sixteenth of a cell. That is more than the reserve, so a tight disk now goes by each file.

## What it costs

- A world stops growing with one and a half reserves free, and with more if its objects are small. Before, it went on until a node stopped.
- A tight disk is written more: checkpoints come early, and garbage is collected from a sixteenth, not a half.
- A laggard's log is let go sooner on a small disk, so under a lasting overload it may need more snapshots.

## What is left

- The account is a forecast, and a write that fails still stops the node. Another program can take the last bytes. So can a checkpoint that is far larger than its log, as when small changes make many large objects be written afresh at once, or a copy to `preserved/`.
- A replica whose snapshot does not fit beside its old data waits, or is replaced. Its data is never erased to make room, since it may have the cell's last copy of a commit by the time that the snapshot fails.
- The simulator keeps the real account, but has no files. So merges, garbage and the log's files are tried only by the store's tests and on real nodes.
