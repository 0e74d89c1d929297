# A new disk whose clock is far behind seems older than the disk before it

It is [fixed](#the-cure), at the second attempt. Found by the author of [the design](../285-evidence-of-a-loss.md#what-remains), by reasoning. It has been shown on the real store, and not on a cluster.

## How it shows

A node gets a new disk, on a machine that has no note of it. It catches up while etcd is away or wiped, and its clock is behind the old disk's last start.

- When etcd returns, the new disk is marked as having lost writes, though it has everything.
- If etcd was wiped, a return to the old disk goes unnoticed, provided that the old disk had itself caught up at a time that seems later.

## Cause

A folder that catches up settles all earlier runs. Where no witness has told it of the disk before it, only the clock says which are earlier.

## The first fix

Epochs alone cannot tell the two orders apart: a folder that caught up without etcd sees the same stamp from its predecessor as from a successor with a slow clock. But each cell's log has an order that no clock touches.

A claim now says where the folder's logs ended, by term and index. A folder notes where its own ended when it caught up, and those of a loss that was accepted (`store/src/lineage/bounds.rs`). It settles no claim that goes beyond those, whatever its epoch.
What the old disk logs later does not move them, so an election of its own hides nothing.

## What it cost

- The note grows from 160 bytes to 1 KiB, and is still one write after each sync. A milestone has about 35 more bytes for each cell. The effect on speed was not measured.
- Earlier notes and milestones are read, and are judged by their epochs as before. An earlier build takes the new note for a damaged one, and so starts as after a reboot. An upgraded folder's bounds are where its logs end.

## What that left

The new disk is still marked when etcd returns, and catches up again. Its logs have passed the claim, but so may those of a folder on another branch, so that is not taken as proof.

A claim names 32 cells at most: those that logged last, or after a start the lowest. A node with more still misses the return, if none of those 32 has gained an entry since the old disk caught up. The real store shows that with 33 cells, and not with 32.
So does any, if the new disk gained entries only in cells that the old one did not have when it caught up. To mark those [condemned sound disks](retired-cell-marks-a-sound-disk.md).

None of these was built for the first corner:

| option | why not |
|---|---|
| A claim names all cells | The note must fit in one write that a kill cannot tear, and a node may have any number of cells. A whole page would only move the limit |
| A full claim counts as having passed | Every sound disk of such a node would be marked by its predecessor's claim |
| A claim adds up the ends of the other cells | Two sums can be compared only while both disks have just the same cells |

## Tests

`a_return_to_the_old_disk_is_noticed_though_the_clock_of_the_new_one_was_far_behind` was an expected failure. Its new disk logged only the very entries that the old one had, so nothing was lost. It now logs one more.
With that it fails without the bounds, as do `the_note_shows_that_return_too` and `neither_its_own_later_terms_nor_its_milestones_hide_that_return_until_the_loss_is_accepted`.

Three more were expected to fail: `known_bug_a_new_disk_that_caught_up_without_etcd_is_not_marked_though_its_clock_is_far_behind`, `known_bug_that_return_is_noticed_though_the_new_disk_logged_only_in_another_cell`
and `known_bug_that_return_is_noticed_though_32_other_cells_have_logged_since`.

## The cure

[The epochs are gone](../301-a-loss-is-judged-by-places.md), so no clock takes part. A claim names every cell, and each cell has its own bound. That page has the options, the cost and what is left.

The three expected failures are plain tests. The last is now `that_return_is_noticed_however_many_other_cells_have_logged_since`.

## Attempts to break the first fix

An AI model that had not written the fix staged the bug on three real nodes, whose new disks caught up without etcd by a clock a day slow. Without the fix the old disks were served and 40 tasks were lost, and with it all three were marked (one run each). With right clocks it found a new needless mark: after a drain had retired two cells, the disks had been replaced and an older etcd had been restored, two of three sound disks were marked at their next start, in 3 of 3 runs, and in 0 of 2 without the fix. That cleared itself with all nodes up, but with the third down no cell had a leader. Five other runs with replaced disks and a restored etcd marked nothing, among them upgrades from 298533c1 and ffc20696.
