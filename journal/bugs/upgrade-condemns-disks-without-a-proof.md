# The upgrade condemns new disks that never had a proof

Found by an AI model that tested the system and had not written it. **It is open.** 298533c1 serves these disks. Nothing is lost.

## How it showed

Under 298533c1, three nodes that had kept notes got new disks, and ran with `--no-proof`, or where no note could be kept. The new disks had made fewer writes than the first ones.
At the upgrade all three were marked as having lost writes, and the world waited for `accept-loss`. That happened in 6 runs of 6.

## Cause

A node without a note gives no milestone, so etcd keeps the first disk's. Without a note, 298533c1 also ignored milestones. The new build judges them, and this one is further on than the folder.

## What was tried

The tester proposed that a node without a note should make no claim of a milestone of format 7, and settle its time. That was built. The sound disk was served, but so was an old copy, and it was taken out again.

The store of format 7 keeps its last run and its number of writes, and no time. A new disk and a copy from an earlier run both have another run than the milestone, and fewer writes.

A second cure took its evidence from etcd's map (83c6846e): a folder whose last run had the lineage that a cell last trusted settled the milestone. It served the sound disks on real processes, and was merged.

## Attempts to break it

An AI model that had not written that cure broke it. With the old planner paused, the map lagged, three old copies were served, and 40 acknowledged tasks were lost, in three runs of three. And sound disks were still marked if etcd had restarted between the releases.
A wait is better than a loss, so the cure was undone.

An AI model that had not written the fix upgraded three nodes of 298533c1 with `--no-proof`. Old copies were marked in 4 runs of 4 with a working planner, and sound new disks were served in 3 of 3 with an undisturbed etcd. The admitted case lost 40 acknowledged tasks in 3 runs of 3: the planner was paused, the other two nodes rebooted, and all three got old copies, which ffc20696 marked and 298533c1 served. All three sound disks were still marked if etcd restarted between the two releases, in 3 runs of 3, or if each old node had started once more alone, in 3 of 3.

## Tests

`known_bug_a_new_disk_that_never_had_a_proof_is_served_after_the_upgrade` shows it. `an_old_copy_that_is_upgraded_without_a_proof_is_marked` failed with the proposed cure.
