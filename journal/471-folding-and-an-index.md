# 471. Folding old cuts, and an index for `history`

## The problem

[380](380-following-a-world.md) took each new base from the world, beside the old chain. So the players paid for a whole backup whenever the cuts had as many bytes as their base.
Nothing had been measured. The first run showed that a cut of Tidefall has 15 KB for each player, since it stores each changed object whole. That comes to about 100 GB an hour for 20,000 players, and `history` would have read all of it.

Two chains at once also [gave a wrong answer](bugs/history-skips-cuts-beside-a-base.md).

## Folding

A fold reads some layers as a restore does, and writes what it finds as one. It *stands for* the latest of them, so the next cut follows either. Files are now named by their own time and kind, and a reader takes the best layer that a moment has.

| option | what it comes to |
|---|---|
| A new base from the world | What there was. It needs the cluster, and a second chain beside the first |
| Fold only into bases | The same busy objects are in every cut, so it would write the whole world for each base's worth of those |
| Fold cuts into one at half the bytes of their base, and folds into a base likewise | Built first. For 326 cuts with 1.7 GB it wrote 81 folds and 42 bases, with 1.3 GB more |
| **Fold all that lies above the base, at three times its bytes** | Built. Folds repeat the same objects, so a base is due only by `--keep`, or once a fold is as large. 256 cuts are folded by themselves, however small |

So what is stored grows with what has changed, but for four bases in the time that is kept. Three times is safe because a restore reads far faster than it loads: see the first row below.

I first paced folding at the rate of the cuts. At 100,000 tasks a second the cuts use all of that rate, and no fold had finished by the end of the run. It would have fallen behind for good, so it now has eight times the rate.

380 feared that a fold would carry a cut's fault on for ever. That holds for a cut that is wrong. One that is damaged or missing is now found when it is folded, and a base is then taken from the world. Before, nobody read it until a disaster.

## The index

Each part ends in a frame with four bytes of hash for each key, by frame. `history` and `inspect` read that, and the one frame that it names. It is a frame with no objects, so every other reader goes past it unchanged, and the manifest's checksum vouches for it.

| option | why not |
|---|---|
| The first and last key of each frame | A base's parts are not in one order |
| A Bloom filter for each frame | It would be about half the size. The hashes are 0.2% of a cut of Tidefall, and need no tuning |
| A file beside each part | Twice the files, and a new field in what nodes answer |

## What a cut costs

Three nodes, 8,000 players at 40,000 tasks a second, 409,000 objects, and a cut of 57,000 objects every 10 s. It is the CPU time of the nodes' backup threads over two cuts, beside 70 s of all their other threads. One run each, on a busy machine.

| | seconds | of the rest |
|---|--:|--:|
| Before | 5.26 | 7.6% |
| The log is filed in the replica's own `Layer`, objects are loaded 32 at a time in the store's order, and a frame's buffer has its size at once | 3.44 | 5.1% |

Those three were not timed apart. By the profiles, replaying the log had been about a third, most of it waits for a hash table. The command took another 2%, in a world so small that it folded a base every other cut.

The second run also skipped compression after a frame that had hardly shrunk. That made the cuts 1.3% larger, and zstd still took a sixth of the time, so it is gone again.

## Against the targets

By `bench/follow.py`, one run each. Both were made before the last change to when a chain is folded, and the first before the cuts got cheaper.

| | the quiet machine: 6 nodes, 100,000 tasks a second, 4 million objects | three busy cores: 3 nodes, 3,000 a second, 201,000 objects |
|---|---|---|
| a restore of the last cut, and of a plain backup | 14.6 s for 2.2 GiB, and 10.6 s for 450 MiB | 5.5 s and 5.3 s, mostly to start the cluster |
| cuts | 6, of 194,000 objects and 320 MB | 326, a second apart, of 5.2 MB |
| `history` of one key | 0.02 s | 0.16 s |

The files were in the kernel's cache. From the first column, an hour's `history` should take about a second, which has not been run. Nor have ten million objects.

**What following costs the players is not settled.** The quiet machine's figures for that were lost with the top of its output. On the busy one it is the 7% above, against a target of 5%, and seconds were late with and without it.
With 20,000 players on six nodes there, the backup threads took 4.3 s beside 132 s, or 3.2%. That run was cut off before its report, so its rate and the command's share are not known.

## Tests

The simulator folds too, and compares each judged moment with and without the folds. With the first rule 40 seeds passed, with 2,437 layers from the world and 1,076 folded. With the last, four have run.
On real nodes, a bucket of MinIO is followed through a node's death, folded, pruned, searched and restored. An erased account is searched for in every frame of every file, since [its name had a way back in](bugs/erased-name-returns-in-a-cut.md).

## What is not done

- **A cut stores whole objects.** The log had 180 bytes for each task on each replica, and the cuts have 300. A delta against the last cut should be far smaller than either. A node would have to keep its last snapshot, and every reader to walk a chain of deltas.
  The log's own patches cannot serve: a cut settles loans early, so the same patch would come twice.
- A restart of the command, and a cell that is retired, still take a base from the world.
- The command folds and restores on one thread.
