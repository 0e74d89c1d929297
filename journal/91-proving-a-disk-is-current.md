# A note in memory proves that a disk is current

With one node of three dead, a restart of a second stopped the cell until an operator came. The second could not show that its disk was not an
old copy, so it had to give up its identity ([04](04-restarts-are-new-members.md)). But most restarts are of a process, and the machine has been there all along.

## Where the proof could be

| | why not |
|---|---|
| On the disk, as a mark of a clean stop | An old copy has it too |
| Inode numbers and change times | A snapshot of the volume keeps them, and they say nothing of a tail that was cut off |
| In etcd, or at the other replicas | It has to name every synced write, which is a round trip for each. And a restart must not need etcd |
| **In a file on a tmpfs** | It is lost in a reboot, which is safe |

The note is rewritten with one `pwrite` of 64 bytes after each sync. A million such calls took 0.28 to 0.42 µs each on a busy machine. A mapping would
save that, but a kill between two stores would tear it. We did not measure a whole node with and without.

## What it has to say

The first design had a lineage, the number of the log's last write, and a name made of cluster, node and folder. Each part turned out too weak, on paper.

- **A number does not name a write.** Take a copy, go back to an older one, write a little, and put the first back: it has the higher number. To store
  the lineage on the disk is not enough either. A write that was synced but never noted may rightly be lost, and could then come back in place of the
  one that took its number, all in one lineage. So every write carries a random number for its *run*, one opening of the store. The note names the run
  before its first write, so a kill at any instant leaves a disk that the note knows.
- **The log alone is not enough.** A checkpoint is answered with no write to the log. The note names both engines' last writes.
- **A note for each folder lets a lineage come back:** run from one folder, then from a copy, then from the first. There is one note for each node,
  and it is locked, so that a twin that starts beside it gets nothing.
- **A note that falls behind vouches for an old copy.** So one that cannot be updated is emptied, and if that fails the store stops. `--no-proof` is a flag of its own, and
  not a value of `--proof-dir`, because it must know where to remove the note. A folder that is not a tmpfs is refused, since its note could be restored with the disk.
- **A disk fault withdraws the note.** After a failed sync the next start may read, from the kernel's cache, what the disk does not have.

Nothing says that a node will never start again, and its folder may be in another container. So a user's newest 1,000 notes are kept, and those of running nodes.

## What it cannot see

A node that ran out of the note's reach, and then gets back exactly the folder that the note describes. Nothing on this machine has changed, so nothing here can
tell. The disk does have all that was answered under that lineage. And a machine whose memory goes back with its disk.
[operations.md](../docs/operate/disks.md#what-a-restart-can-prove) says how to avoid both.

## The evidence

300 kills with SIGKILL, half of them during the opening and half under three writers, lost no proof. In 5,000 starts after old copies and parts of copies
were put back at random, no lineage was kept without all that had been answered, and none came back. We took five rules out in turn: the run, the write's number, the objects'
half of the note, the lock, and the removal by `--no-proof`. Each time `store/tests/lineage.rs` failed.

## Later: a note that was put back

The independent check copied a stopped node's note together with its folder, and later put both back. The node took up its vote, and with a second node behind and the third cut off, 20,603 acknowledged
appends were lost. We had written that such a node counts as one faulty replica, which a cell survives. That was wrong: a voter that forgets is worse than one that dies.

The note now says when it was written. Nobody can set the time at which the kernel last changed a file, so a copy shows. What remains is a whole machine that goes back, memory and all. That also defeats
a running process, under any design without an outside witness, and the README says so. A count of starts in etcd would catch it for a stopped one, but then no node could keep its vote while etcd is down.
