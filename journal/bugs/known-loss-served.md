# A node that knew of lost writes served without them

## How it showed

On a lone node, five payments were acknowledged, the node was killed, and their writes were zeroed in its log. At its next start it warned that the disk
"lacks writes to the log that this node had synced", became ready, and showed 100 gold in place of 50.

## Cause

The note in memory only decided whether a replica kept its identity. One that did not went to a muster, like one that had merely rebooted, and a muster goes on from the best log
that it hears. Nothing told it that this log was known to be short. The same held for two disks of three, and for a loss that etcd had witnessed. And the start overwrote the note, so
the next one knew nothing.

## Fix

- The store leaves a mark, `lost-writes-CODE`, before it overwrites the note or withdraws its lineage (`store/src/lineage/loss.rs`). It does so if the note shows that the disk is behind
  or of another history, if a witness refutes the lineage, or if etcd has seen a later write than the disk has.
- A replica's report to a muster says whether its node has the mark. The muster refuses if such disks, with those that were emptied, could have been a majority (`check_losses_can_be_made_good`).
  A lone node is no special case.
- The mark goes when every replica of the node has caught up, and the node is not ready before that. Or an operator runs `accept-loss CODE`. The code is drawn for each loss, so a line
  that is left in a script accepts no later one.

We considered ending the process at the start, if some cell had no other seat. That misses two disks of three, and goes by a map that may be as old as the disk.
A process that stays up can also say why in `status`, and an operator can reach its folder in a container.

**The first fix refused the right folder too.** The independent check started two nodes of three on empty folders, and then put the real ones back, as the cells asked. The starts in between had
overwritten the notes, so the real folders were of another history, and the world stayed down. Now the note from before a loss is kept behind the new one for as long as the loss lasts, with the cells that have
logged entries since. A folder that matches it is marked only for those cells. To forgive it whole would have been simpler, but a cell with just one empty disk catches up and commits on that disk.
The cells are a mask of 64 bits, so in a larger world one may be taken for another, and wait for `accept-loss`.

## What it cost

A copy of a world's folder that is run on the same machine shares its notes with the original. The original is then an old copy for all that the node can tell, and waits for `accept-loss`.

## What remains

A reboot takes the note. On a node without etcd, a last write that is then damaged, or an old copy of the whole folder, cannot be told from a sound disk.

## Tests

`crates/node/tests/process/losses.rs` has a lone node, two disks of three, and one of three. Without the muster's rule the first two fail with "it serves without the lost writes".
`crates/store/tests/lineage.rs` has the mark's life, and `founding.rs` the counting.

## Attempts to break it

A model that wrote none of the cure made these, with [the independent check](../170-the-check-after-the-cures.md).
`known_loss` put old copies under a lone node, under two of three, and beside an emptied disk. Nothing committed, through crashes, reboots, a wiped etcd and wrong codes. `accepted_loss` found the copies' world whole, and an earlier code refused.
It did find that [the right folder was marked too](../170-the-check-after-the-cures.md#what-it-found). After that was fixed, `wrong_folder_commits` let some cells commit on the wrong folder first. They waited, and nothing was lost.
