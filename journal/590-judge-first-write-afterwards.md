# A store is judged first, and written to afterwards

## The problem

Four bugs were found in how a store is opened, and each lost a lone node's data or made it unmendable. The manual says that such a node "stops and changes nothing". It changed five things before it knew whether it would go on:

| before its verdict, a start | which cost |
|---|---|
| cut the log's torn-looking end | [an answered write with one bad bit](bugs/bad-bit-erases-the-last-write.md) |
| began a new log file, and deleted the receipt | [the way back, once a late file had arrived](bugs/mended-log-still-counts-as-lost.md) |
| deleted what the manifest did not name, on a full disk | [nearly all objects, if the manifest was old](bugs/full-disk-start-deletes-the-only-copy.md) |
| let `raft-engine` make a first file, if it found none | a file under the missing one's name. Found while writing the seeded test |
| stamped the folder with its own format | the earlier build could no longer open a folder that the new one had refused. Found by reading |

And a waiting node [took a missing mark for consent](bugs/swapped-folder-accepts-the-loss.md).

## The rule

`Findings::of`, in `store/src/opening.rs`, reads the log, the manifest, the receipt and the marks. Every cut, deletion and stamp is a method of its result, or follows it. The deletion that makes room on a full disk goes through the same judgement, so it has no rules of its own.

A log that ends before its receipt is a *shortfall*. It is no longer recorded as a loss, but found anew at each start, so it ends when the files are mended. Its code is a hash of what is missing. The only consent is a file `accepted-loss-CODE`.

## Options

- **Keep opening the store, and save the cut bytes beside it.** The store then writes on, under the missing writes' numbers and file names, so the operator could not put anything back without a tool that we would have to write.
- **Exit, as for other damage.** That is simpler, but in a pod that keeps restarting nobody can run `accept-loss`, and the manual says that the node may be running. So the node waits, with its store closed.
- **Ask again for each witness.** After the consent, the machine's note and etcd each tell of the same missing writes. In the first design each was a new loss with a new code, so one bad bit took up to three commands. Now a claim is covered if its write's number lies in the accepted shortfall. One beyond it, as when the node has run on the mended folder meanwhile, is a new loss.
- **Judge with a second, read-only engine.** It would read the log twice at every start. The engine's cuts were already held back, and its new files now wait under another name in the same way.

## What it cost

A start on a disk that is down to its reserve reads the log twice. While a node waits with a short log, its other cells wait too, even if they have other replicas. That takes a world in which only some cells have one replica, as during its growth from one node.

## What is left

- Objects of format 6 are converted before they are judged, since their engine writes whenever it reads. The old files stay until the verdict, but the folder has the new stamp.
- A folder that is old as a whole has nothing to cut, and is opened and marked as before.
- If a mark is deleted while the node is stopped, the folder's history brings it back. The history does not have a loss that only a resumed machine's own running process had noticed.

## What an attack found

A model that had not written the change spoilt, cut and removed files of 0.4's folders. Each refused start left `store/` as it was.

One thing does change before the store is judged: a node joins first, and if it is the last to be upgraded, the map's format rises. So 0.4 cannot take a lone node back after a refused start, though this release serves the folder whole once the file is back. We left that. The store is judged against the map, so the map must come first, and the manual already says that there is no way back from the last node on.
