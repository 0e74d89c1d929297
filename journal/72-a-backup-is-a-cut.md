# A backup is a cut, flattened when it is taken

The cut, the archive and the restore through the log still stand. [The reading has been replaced](195-cut-first-and-copy-later.md).

**The problem.** No cell knows the world. An object on loan is its owner's bytes plus its borrower's deltas, or plus a letter that is on its
way. Copies of the cells' disks, taken at slightly different times, would hold such an object twice or not at all.

**Options for one moment.**

| | why not |
|---|---|
| Stop all cells, let the letters drain, and note each log's place | Every player waits for the slowest cell, and a tool that dies leaves the world stopped. |
| Cut at a time on the clocks | No answer may depend on a clock. |
| A marker letter to every other cell | 160,000 letters for 400 cells, and hints such as `AlarmDone` would overtake them. |
| **A number on every mail** | Chosen. It costs one comparison for each mail. |

**Reading.** The tool pulls a checkpoint, a scan and the log, as a new replica does, and asks for the cut only when all scans are done. So no replica
holds a snapshot open or knows of a backup, beyond a bookmark in its log that lapses. The price is that each log must be followed until the last scan ends.

The cut's number must be new in *every* cell, or an earlier backup's cut, from before our scan, would count. Each leader therefore first commits an
entry and says which number it has. Asking a follower would give a consistent backup that lacks acknowledged tasks. A deposed leader's cut can only make another cell's earlier.

**Flattening at once.** The first plan kept the raw copies, and replayed them at the restore. Doing it when the backup is taken costs that machine time, and buys
three things. The archive is keys and values, so it does not depend on how logs and books are encoded. A cut that does not add up is found while another can be
taken. And a restore, when people are waiting, has nothing to work out. Alarms are not kept at all: each timer and session says when its own is due.

**Restoring through the log.** Writing the nodes' stores directly would be faster, but every node would need the backup, and each would have to be trusted to have
finished. Loading through the leaders needs one machine, and is as durable as any commit. The world opens with the write of `$world`, which every cell
already waits for. Before that each cell is sealed, or a load that was delayed could overwrite a player's task. Loads go past the leader's cache, so
nothing may read an object until then. The inspector nearly did: it would have left the cache saying that a restored object was absent.

**What the simulator showed.** With the number left off the mail, 46 of 400 seeds failed, all in the flattening's own comparison of the cells' letters. With borrowed
changes left out, which that comparison cannot see, the checker `cut` caught 5 of 400. The first restores minted keys that the backup already had, which is why a restored
world's slots start at a higher version. With these in place, 2,500 seeds passed, with 5,831 backups finished during their storms.

**Measured,** in a debug build on a machine that was busy with other work: 482 MiB in 101,683 objects took 17 to 19 s to back up under load at the default rate, and 6 to 9 s to
restore on five nodes, with their start. That machine was too noisy to show what a backup does to the tick: runs without one missed it too. For the same
reason, syncing the files every 2 MiB is a precaution, and not a measured gain.
