# What a folder has, and what its witnesses claim

Its epochs have since given way to [places in the cells' logs](301-a-loss-is-judged-by-places.md).

## The problem

Four bugs were one family: [refuted-disks-serve](bugs/refuted-disks-serve.md), [unchecked-condemns-mended-disks](bugs/unchecked-condemns-mended-disks.md),
[wrong-folder-erases-the-milestone](bugs/wrong-folder-erases-the-milestone.md) and [right-folder-condemned-after-a-boot](bugs/right-folder-condemned-after-a-boot.md). The first two came from fixes of others.

A count of writes stood for what a folder had. But it rose when nothing was logged, began again without etcd, and was overwritten by whichever folder ran last. Each of those had been given a rule of its own, and the note had other rules than etcd.

## The design

1. Evidence of a loss is neither erased nor ignored until the loss is mended or accepted.
2. A folder that has every entry is never marked.

The log keeps a history: the last write with entries of each run (`store/src/lineage/history.rs`). The note and etcd each keep a claim, which names one such write, and one rule judges both. A folder that has the write may replace it by its own last.
Any other is marked, and can only add the cells in which it has logged entries. A folder that catches up after a loss, or before it has heard from etcd, settles all earlier runs.

Gone are the count that skipped, the file `unchecked`, the note's earlier note, the list of arrivals, and the rule that a folder which had been put back ignored etcd. A fault of the disk used to empty the note. It now leaves the claim.

| option | why not |
|---|---|
| One more rule for each bug | Two of the four had come about that way |
| One count, raised by the clock | An old copy that logs an entry passes the right folder, so it still needs the file `unchecked` |
| One claim for both witnesses | They may name different forks, and the later would erase the other |
| Every folder that catches up settles earlier runs | It would end the first case below. But then a clock that was once ahead could hide a return to a folder that was left |

None of these was built.

## What it cost

- About 50 bytes in each write of entries. The history, at most about 40 KiB, is written up to three times in a usual run. The effect on speed was not measured.
- The note and the milestone have a new form. Those of format 7 were at first judged only by their numbers of writes, which a tester broke three times: [upgrade-serves-a-left-folder](bugs/upgrade-serves-a-left-folder.md),
  [upgrade-forgets-the-earlier-note](bugs/upgrade-forgets-the-earlier-note.md) and [old-etcd-condemns-upgraded-disks](bugs/old-etcd-condemns-upgraded-disks.md).
- A folder that lacks no entry, but only a vote or a checkpoint, loses its proof and is no longer marked.
- If a machine goes back with its memory by votes alone, and the node restarts before it reaches etcd, etcd may miss that. The file `unchecked` caught it.

## What remains

To settle "all earlier runs" needs an order. Where no witness told a folder of the one before it, only the clock gives one.

- A folder that began on a rebooted machine, with an etcd that had been wiped, is marked if an earlier etcd is then restored. See [old-etcd-condemns-new-disks](bugs/old-etcd-condemns-new-disks.md#what-remained).
- If such a folder's clock is behind the last start of the one before it, the order is wrong. It may then be marked though it has caught up. A return to the earlier folder is noticed by where their logs end. See [slow-clock-misorders-disks](bugs/slow-clock-misorders-disks.md).
- A witness that has missed 1,024 runs marks a sound folder.

## Tests

`store/tests/evidence.rs` runs the real store through 16 lives for each seed, on two machines, with reboots, copies, empty folders, accepted losses, clocks that go back, and an etcd that is away, wiped or restored. It knows which entries each folder has
and each witness was told of, and checks both invariants. It leaves out the three cases above. Before the fix, and without wrong clocks, 42 seeds of 60 failed: 39 marked a whole folder, and 3 missed a loss. After it 2,000 seeds passed.

On real processes, the scripts of the four bugs pass, and so do those of clock-back-stops-the-world, old-etcd-condemns-new-disks and known-loss-served-when-etcd-is-late.
Three nodes of 298533c1 were upgraded with their notes and etcd, and stayed proved. Upgraded on old copies, with or without a reboot, they were refused, and their right folders then served everything.

Three tests changed with the design.

| test | change |
|---|---|
| `a_milestone_from_further_on_shows_a_loss…` | It forged a milestone by adding one to a count. It now takes a real one from one write later |
| `the_folder_from_before_a_loss_that_has_been_made_good…` | Its empty folder caught up without logging anything, so the earlier one lacked nothing. It now logs an entry |
| `only_a_milestone_from_after_the_last_run…` | Another lineage's number of writes refutes nothing, as in 298533c1. Its claim does |

## The changed tests, checked

An AI model that wrote none of these changes compared each test with its earlier form, and read the code under it. It ran no build with a fault planted.

- `a_milestone_from_further_on_shows_a_loss_with_or_without_a_reboot` is as strict. The margin is still one write, both ways of starting remain, and the mark must still outlive a restart. The note is put back too, so only etcd's milestone can cause the mark. That write now has an entry. A write with none no longer marks a folder after a reboot, which journal 285 lists as a cost.
- `the_folder_from_before_a_loss_that_has_been_made_good_is_an_old_copy` is as strict. Its demands are unchanged. Its earlier form wanted a mark on a folder that lacked no entry, which the design forbids, and a real replica that catches up does log one.
- `only_a_milestone_from_after_the_last_run_refutes_the_proof` is weaker by one case. It is right that another lineage's higher number refutes nothing, and 298533c1 asserted the same. But that case was what showed that such a milestone ends the proof though its time is earlier, and the store's tests have none in its place: they check that a claim marks the folder, and not that it withdraws the lineage. The test on real processes, `etcd_tells_a_node_that_has_run_elsewhere_that_its_proof_is_false`, passes by the time alone. To close the gap, the milestone in `a_folder_that_was_left_is_marked_though_its_successor_began_with_an_empty_etcd` now has the time 0, and that test asserts that the lineage changes.
- `empty_disks_are_noticed_though_the_only_data_is_from_just_after_a_recovery` and `a_muster_hears_a_seat_that_has_neither_its_disk_nor_a_place_in_the_layout` are as strict. The new cut has the same links and stops every packet, since each contains the empty text. Only the new probes pass, so the planner sees what it saw before. Seeds, waits and demands are unchanged, and each still waits for its premise.
- `a_link_follows_a_node_that_has_moved_though_its_old_process_still_answers` is stricter. The old process now answers all frames, and not only the first, so the link cannot leave it merely for its silence.
