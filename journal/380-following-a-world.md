# A backup follows the world by changed objects

[471](471-folding-and-an-index.md) has since added folding and an index, renamed the files, and measured it.

## The problem

A studio could only go back to its last full backup, and needed a second cluster to read it. Hourly backups of 200 GB would be 4.8 TB a day.
[A cut](195-cut-first-and-copy-later.md) was already one moment of all cells. So the question was what to store for each of many.

## What carries a cut

| option | what it comes to |
|---|---|
| The log between two cuts | Not built. A packed cell logs 50 to 180 MB a second, whatever part of that is overwritten. Reading any moment would replay books and settle loans, so old backups would depend on the log's format, and first be put together in a disaster |
| A whole copy, which the command compares with the last | Not built. The bytes stored are right, but each cut reads the world |
| Objects whose stamp is after the last cut | Not built. It needs no memory, and survives any restart. But each cut reads every key, which took 0.45 s for a million in 195, and a deletion leaves no stamp |
| Nodes replay the log all the time, to list the keys | Not built. Every replica would do so, or each failover would cost a base |
| **The keys that checkpoints write, and those of the log since** | Built. A checkpoint has its keys at hand, so each replica notes them for one insertion into a set. The cut itself is a backup's, with a list of keys in place of the scan |

These were weighed by the figures of 195, and not by a trial of each.

## The files

A *layer* is what a backup was: parts, and a manifest that is written last. A base is a whole one. A cut also names the manifest before it, by time and checksum, and has a part with the keys that have gone.
Files are named `BASE-TIME-…`, so one listing finds every cut, and a chain is deleted by its prefix. No file is ever changed, and there is no index to keep in step. A plain backup is a layer without a prefix.

A moment is read from its latest layer down, and the first to name a key decides. So each object is loaded once, in any order, as a restore needs.

Backups have format 3. Each frame is compressed by itself, if that makes it smaller, so stretches and checksums work as before. zstd's own magic number tells it from a plain frame, whose first key would have to be 6,069 bytes long.

| backup of 92b0118b | bytes | level 1 | level 3 | level 9 |
|---|--:|--:|--:|--:|
| the shop | 33,988 | 4.40 to 1, 263 MB/s | 4.47, 217 | 4.67, 45 |
| the archive | 39,104 | 4.37, 302 | 4.57, 203 | 4.73, 62 |
| Tidefall, whose padding is random | 683,707 | 1.04, 497 | 1.04, 165 | 1.05, 29 |

That is CPU time on a busy machine, and the worlds are tiny. Level 1 it is, since nodes compress beside their players. Rates and limits still count the plain bytes.

## Objects that move

My first plan was that a key which a cell has lost is deleted, unless the same cut has it from another cell. That is wrong. A cut settles what is in flight, so the last layer may already have the object in its new cell, and the old one drops its bytes only later.
The key is then gone from one cell, and unchanged in the other. So each cell is asked for the keys that the others have lost, and stores those that it has. It also makes a list of keys harmless that is too long, which a checkpoint's is.

A cell that is new to a chain is copied whole. One that has been retired may have deleted objects since the last cut, and nobody knows which. So that ends the chain, as does a recovery.

## No folding

A new base comes from the world, and not from the old base and its cuts. Folding would need the command to read and write the whole world, and would carry any fault of a cut on for ever. The old chain goes on while the new base is copied.
A base is due when the cuts have as many bytes as their base. So a restore reads at most twice a backup's bytes, and bases at most double what is stored for a busy world. An idle one stores four in the time that is kept.

## The token that can only read

`export` gives orders to leaders and jobs to nodes, and those routes also load objects, refound cells and write to buckets. To sort their messages would have let a reader's bytes reach the books' code. So that token opens only the console's routes, and a node does the work, within the console's limits.

## Tests

The simulator follows the storms of `backups` and `reshaping-backups`, and judges cuts against the history. It also compares the last cut with a whole backup, object by object, which shows whatever any cut of the chain has missed.
140 seeds passed, with 4,329 layers, of which 246 were bases.
Three faults were planted, and each failed within two seeds: no second look for keys that other cells have lost, no keys from checkpoints, and no gone keys.

On real nodes each cut logged three lines for each cell, since the admin port logs whatever may change something. Cuts are now left out of that.

## What is not done

- What following costs at 100,000 tasks a second and ten million objects has not been measured, nor have a restore and `history` at that size.
- `history` reads each layer in its span, since parts have no index of keys. One could be added as a further file of a layer.
- A restart of the command begins a new chain, since the nodes' notes belong to its run.
- The command reads a chain by itself. Nodes could share that if each took a range of slots.
