# The upgrade served disks that had been replaced

Found by an AI model that tested the system and had not written it. No release had it.

## How it showed

Under 298533c1 each node got a new disk in turn. The new build was first started on the old disks, without a reboot. It served 10 objects of 10 at old versions, where 298533c1 refuses.

## Cause

[The new evidence of a loss](../285-evidence-of-a-loss.md) judged a note of format 7 only by its number of writes. That format counted each disk's writes from 0, so the old disks had more.

## Fix

The claim that is made of such a note names its run too (`store/src/lineage/format7.rs`). An upgraded folder keeps the run of its last write, and its store's id.

The author of the fix found two more cases, which are fixed with it.

- The old disk came back with its machine, whose note proved it. Only etcd's later milestone, with its lower number, told of the new disk. Such a milestone now names its run.
- After a reboot, the right folder was upgraded and logged nothing. Its note then held only a number. It now names the store.

A folder that is marked gives no witness its last write of format 7, or that would condemn the right folder.

## What it cost

A folder that is upgraded on a machine which it had left is refused, as by 298533c1. See [what remains](old-etcd-condemns-upgraded-disks.md#what-remains).

If the first start is on an old disk with more writes, and follows a reboot, that disk is served, as by 298533c1. A milestone of format 7 does not say which disk it is of.

## Tests

`store/tests/upgraded_evidence.rs` has folders, notes and milestones that the store of 298533c1 wrote, and its verdicts on 343 combinations of them. These failed before:

- `what_format_7_refused_is_still_refused_and_the_right_folder_is_still_served`
- `a_disk_that_was_replaced_is_refused_though_it_had_made_more_writes`
- `a_disk_that_was_left_with_its_machine_is_refused_though_its_note_proves_it`
- `a_start_that_logs_nothing_after_a_reboot_tells_the_folders_apart_as_before`

The script that showed it passes.

## Attempts to break it

An AI model that had not written the fix tried. It upgraded 97 worlds of 298533c1, of one to four nodes, after random restarts, reboots, rebuilds, wrong folders and accepted losses, and in 94 of them then started old copies. No old copy was served, nor was one in 4 upgrades with clocks ten minutes off, or 2 with different wrong folders on two nodes. Two worlds were refused after starts on wrong folders, as 298533c1 refuses them, and in one a node exited for another reason (upgrade-refuses-the-slower-node). It found that sound disks are refused if they were rebuilt where no note could be kept, in 6 runs of 6 (upgrade-condemns-disks-without-a-proof).
