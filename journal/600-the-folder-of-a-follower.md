# 600. The folder of a following backup

## The problem

Thirteen bugs had one root. A layer was [named by the time at which it began](471-folding-and-an-index.md), and that one number was its name, its order, its date and its age.
So a wrong clock deleted a week of cuts or misdated the next hours, and two writers or two tries shared names. Four places deleted files, each sure by its own reasoning that nobody needed them.

## The design

| question | answer | in `crates/backup/src` |
|---|---|---|
| Who may write? | A follower creates an empty claim with a higher number than any in the folder, and then lists. It ends if it sees a higher one, and deletes the lower | `claim.rs` |
| What is a file called? | `LABEL-WRITER.TICK.ATTEMPT-KIND-...`. No two tries have one name. A manifest is published by a create that fails if the name exists | `name.rs` |
| Which layer is later? | That of the higher writer, and then of the higher *tick*: the milliseconds for which the folder had been followed, by monotonic clocks. A new writer counts on from the last layer | `name.rs` |
| What is the wall clock for? | The label, by which `--at` finds a cut | `timeline.rs` |
| What is read? | Any *way* from the moment down to a base. If a layer fails, another way is sought | `way.rs` |
| What is deleted? | Layers before the first moment that stays, but for a way to it that has been read from end to end, and for those that a restore has pinned. Also files that no manifest names and no try is writing | `prune.rs`, `pin.rs` |

A follower looks for its claim before it publishes and after. The first look shows that its moment is earlier than any of the next writer's, so the order of the numbers is the true one.
The second shows that the next writer will find the manifest, so only then is the cut reported.

A try still discards its own spare parts at once, through the same function, before it has sent a manifest. Every cut has some, and finding them by a listing would cost hundreds of requests.

Release 0.4's names are read as those of writer 0, with the label for a tick. A new follower counts on from the last of those, or from its own clock if that is earlier. So both clocks would have to be ahead for an old cut to go too soon.

## Options

None of those that lost was built. They were weighed by reading.

| for | option | why not |
|---|---|---|
| One writer | No claim: whoever creates manifest number N + 1 has the folder | A new writer's base takes hours, in which the old one takes every number. A writer that has stalled could create a number again that has been pruned. And some stores ignore the condition |
| Age | Compare the command's clock with the nodes' | On one machine they are the same clock, and a fleet can share a bad time server |
| Age | Count a pause between two followers by the wall clock | A start with a wrong date looks just like a long pause, and one mistake deletes everything |
| A short `--keep` | Fold a base as of the first moment that stays | It needs room for a base when the disk may be full. Keeping the old base costs only time |
| A late manifest | Publish an empty one in its place, so that it can no longer arrive | Every reader and the pruner would have to read a manifest to know whether it is one |
| A restore that cannot write | Keep its files open | That helps on a local disk only |
| A bucket with versions | Refuse all such buckets | They are common for backups, and deleting a version takes one more request |

## What it costs

- **A pause does not count towards `--keep`.** Erased accounts stay longer by as long as no follower ran.
- **A base is folded after a fifth of `--keep`,** not a quarter. A base may go only when the next is three quarters old, and the difference leaves time for a round of pruning.
- **Pruning lists the folder** every 64th of `--keep`, and at least every ten minutes. It reads each base once before it relies on it.
- If no way to the first moment that stays is sound, nothing older is deleted until that moment has passed the damage. The command says so in each round.
- Release 0.4 does not know the new names. It refuses to follow such a folder, and reads only the cuts that it wrote itself.

A writer that stalls for over a minute between its look at the claim and its manifest, while another takes over, can leave a manifest whose parts are gone. It never reports that cut, but the few seconds that the cut stands for are refused.

## Tests

`testing/sim/src/folders.rs` runs the real follower against a simulated world. Requests to its folder are lost, late or unanswered, the disk fills, bits of folds flip, followers are started in pairs and killed, and clocks jump by months.
Each simulated second, every cut of the last three quarters of `keep`, the last one and a pinned one are read, and compared with a copy of the files that nothing harms. In the end, every file from before the calm must be gone.
It does not damage layers that were copied from the world, and its nodes do not write to the folder themselves.

`cluster/versions/old_cuts.rs` restores a plain backup and a cut that ac1c0aa7 wrote, and follows on in its folder.
