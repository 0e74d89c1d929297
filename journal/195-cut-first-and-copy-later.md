# A backup cuts first, and copies later

**The problem.** [The first backup](72-a-backup-is-a-cut.md) scanned stores that kept changing, and cut when the last scan had ended. So one thread had to fetch, keep and replay every cell's log for all that time.
At 15,000 tasks a second that cost 650 bytes and 9 µs for each task. Extrapolated, it fell behind at 400,000. A packed cell alone logs 50 to 180 MB a second.

| option | what it comes to |
|---|---|
| The same work, shared among the nodes | The first plan, and not built. A cell that logs 100 MB a second makes 60 GB in ten minutes, which its node must keep and replay. The cut still waits for the slowest scan. |
| Upload the store's files and the log as they are | The least CPU. But the backup has the garbage, depends on three formats, and is first put together during a disaster. Not built. |
| Have each replica write a checkpoint just at the cut | No replay, but the cut may be in the middle of an entry, and all cells would write at once. Not built. |
| **Pin the store, cut, and copy at leisure** | Chosen. The store's files never change now, so a snapshot is one reference count. |

**The pin moves until the cut comes.** A cut may wait a minute for one cell's leader, and the others' logs would grow all that while. So a node knows the cut's number beforehand, and pins each newer checkpoint for as long as its replica says that it has not seen that cut.
It then takes the entries since, which it shares with the replica. So it never has more log than lies between two checkpoints.

**The price is that a moment lives in memory.** With one holder for each cell, any crash in a thousand nodes would start the whole backup again. So every replica holds it, and the others do nothing unless the first fails.
If all of a cell's nodes restart before it is copied, everything does begin again. The old design read only that cell again, and was better there. Holds on disk would cure it, and are not built.

**No two tries share a file.** A node that was given up may be merely paused, and finish its upload after its successor. Its objects are in another order, so that would break a finished backup's checksums. Files are numbered by try. The archive's format did not change.

**Credentials travel with the order.** Nodes then keep no standing right to the bucket, and need no restart for a new one. The library asks the machine's metadata service if it has no credentials, so ours are not optional, and nor is the endpoint. Roles and profiles therefore do not work.

**A restore** still goes through the logs. A part is read in stretches of 32 MiB, each from an offset and a checksum, so any node can go on where another stopped.

## Measured

On two cores of a busy machine, three runs each, in turn with 4caf4877. That has another store and leader too, so only the command's CPU and the folder's size are this change's alone.

| | 4caf4877 | now, to a shared folder |
|---|--:|--:|
| 191 MiB at 32 MiB/s, while one node logs 105 MB a second: time | 8.3 to 9.3 s | 6.0 to 6.1 s |
| the command's CPU | 1.6 to 1.8 s | 0.04 to 0.06 s |
| the folder at its largest | 861 to 881 MiB | the backup alone |
| growth of the node's peak memory | 291 to 385 MiB | 10 to 36 MiB |
| 290 MiB on three idle nodes, with no limit | 1.8 to 3.5 s | 0.6 to 1.4 s, or 1.1 to 1.3 through the command |
| `cluster up --restore` of that, on three nodes | 10.1 to 17.4 s | 5.7 to 6.8 s |

With `peak` on those cores, every run missed the tick now and then, before and after the backup too. In one, players were refused just as it began. So what a backup costs players is **not measured**: run `BACKUP_FLAGS=--shared bench/backup.sh` on a quiet machine.

## Listing and export

They are a backup with a filter. Asking each leader for its keys would be cheaper, but an object that moves meanwhile is then listed twice or never, and the work lands on the one thread that matters.
Keys lie in the order of their hashes, so any prefix reads them all. An index would cost every checkpoint, for a rare question. On the same cores:

| objects in the world | `list`, 1,000 keys | `list`, all | `export` of one kind |
|--:|--:|--:|--:|
| 4,573, one run, in three cells | 0.08 s | 0.11 s | 0.14 s for 4 MB |
| 60,629, in three cells | 0.10 to 0.14 s | 0.14 to 0.20 s | 0.8 to 1.1 s for 61 MB |
| 1,000,000, in one cell | 0.41 to 0.49 s | 1.9 to 2.6 s | 2.2 to 3.4 s for all |

## What the simulator showed

1,500 new seeds passed. One of the standing seeds, `backups/41`, failed, since the backup now draws its random numbers differently. In the restored world, etcd held an election, one voter was wiped and another rebooted.
The guarantees say that this needs `recover`. Every other storm ends with an operator who runs it if a cell has that cause, and the restore's storm had none. It has now.

Once leaders filed their changes on another thread, `backups/10` found a restored world that read an object as absent. Loads go past the leader's cache, and the world had opened before they were filed. With that cured, 500 more seeds passed.
