# Witnesses of formats 7 and 8

## The problem

[Format 9 judges by places](301-a-loss-is-judged-by-places.md). A note or a milestone of format 7 has none, and one of format 8 has at most 32. Both were put in order by clocks, which [served an old copy](bugs/old-etcd-condemns-upgraded-disks.md)
and [marked sound ones](bugs/old-etcd-condemns-after-a-missed-run.md).

## The design

Each becomes a write without a place: the folder has it, or is marked (`store/src/lineage/earlier.rs`). Three things can excuse a folder that lacks it.

1. The witness is of format 8, lists all its ends, and each is within the folder's bounds.
2. Every cell of the folder has a bound of format 9, which is later than anything of those formats.
3. The witness is an etcd whose map is one of those that the folder's own was made from, before its upgrade. Equal maps excuse nothing, and nor do any if the witness saw a log go further, or [before another has found the store sound](bugs/map-misleads-an-upgrade.md#the-cure).

| option | why not |
|---|---|
| Compare with the map that etcd has when the milestone is read | The first node to reach a restored etcd puts its own map back, so the others would see no difference. That node now first notes what it found, under the key `disk-map` |
| Write that into every milestone | At an ordinary upgrade each node would try to write all of them |
| Ignore earlier witnesses once the folder has logged in format 9 | By reading, it passes every test that we had, by a loophole: none logged between the two etcds. On real processes a later etcd would never mark an old copy |
| Judge format 8 by names alone | A node that had got a new disk and no cell, or whose etcd lagged behind a catch-up, would be marked at an ordinary upgrade |
| An accepted loss excuses all of the earlier time | Built first. It served 44 cases that 92b0118b refuses, in which the node had since gone on elsewhere. Only a mark of format 7 does so now, as before |

The first four were not built.

## What it cost

- A note of format 7 has no map. If an upgraded folder returns to a machine that it had left under that format, and that has not rebooted, it is marked and catches up. Format 8 served it if the clocks said so.
  An old copy that meets the right folder's note leaves the same evidence.
- An etcd from before a disk came no longer refuses that disk's old copies. It knew nothing of what they lack, and refused the right folder too. That was by the earlier disk's number of writes: with an empty etcd, 298533c1 serves the same four copies.
- The folder's map is in `map.json`, outside `store/`. If only `store/` is put back from a copy before the upgrade, and etcd is restored to a time between the two, that etcd was passed over. That is [cured](bugs/map-misleads-an-upgrade.md), and the next is open.
- If the first start is killed after it has saved a map and before it has opened the store, the folder has no earlier map, and believes every etcd.

## Tests

The store of 92b0118b wrote `format-8-witnesses.tar.gz`, with its verdicts on 1,728 combinations of folder, note and etcd. [This patch](302-format-8-witnesses.patch) is the program. The new store gives the same verdict on each.

Two tests of format 7 changed, for the first two costs above.

| test | change |
|---|---|
| `what_format_7_refused_is_still_refused…` | Each etcd now has its map. Four of 343 cases go from refused to served, and are listed |
| `a_folder_that_etcd_knew_at_the_upgrade…_or_note` | Its cases with etcd stay, for both formats. Those with a note are an expected failure |

On real processes, with the `testbed` of 92b0118b and then the new one, in one run each:

| case | runs | result |
|---|--:|---|
| An upgrade while a player sends tasks: orderly or by `kill -9`, with and without a reboot, of one node, three, and three with replaced disks. Then a second reboot | 12 | No mark, and no task lost. Without a reboot, every disk stayed proved |
| An etcd from before the disks were replaced, restored before or after the upgrade. Its milestones were of format 8, or rewritten as format 7's with a million writes | 4 | No mark, and no task lost |
| Old copies, with only the notes or only etcd as witness. Then the right folders | 2 | All three were marked, and the right folders served everything |
| Old copies with an etcd as old, which serve. Then the later etcd | 1 | All three were marked |

No program of format 7 was run.
