# The upgrade condemned new disks that never had a proof

Found by an AI model that tested the system and had not written it. 298533c1 serves these disks. Nothing is lost.

## How it showed

Under 298533c1, three nodes that had kept notes got new disks, and ran with `--no-proof`, or where no note could be kept. The new disks had made fewer writes than the first ones.
At the upgrade all three were marked as having lost writes, and the world waited for `accept-loss`. That happened in 6 runs of 6.

## Cause

A node without a note gives no milestone, so etcd keeps the first disk's. Without a note, 298533c1 also ignored milestones. The new build judges them, and this one is further on than the folder.

## What was tried

The tester proposed that a node without a note should make no claim of a milestone of format 7, and settle its time. That was built. The sound disk was served, but so was an old copy, and it was taken out again.

The store of format 7 keeps its last run and its number of writes, and no time. A new disk and a copy from an earlier run both have another run than the milestone, and fewer writes.

## Fix

etcd's map tells them apart, with no clock. It has the lineage under which each cell last trusted the node, and each replica's state has the lineage of the run that saved it. A node without a note draws one at each start.
If the two agree, and the milestone is of another lineage and of format 7, such a node's folder settles that milestone. A copy from an earlier run has another lineage, and is marked.

## What it cost

A folder that every cell had struck off its roll is still marked, and catches up from the others.
The map may lag behind a milestone while there is no planner. If the old cluster stopped just then, a copy from the run before is served without a proof, as by 298533c1.

## Tests

`a_new_disk_that_never_had_a_proof_is_served_after_the_upgrade` was the expected failure. It now gives the store the trusted lineage, as a node does.
`an_old_copy_that_is_upgraded_without_a_proof_is_marked` failed with the first cure. It and `an_old_copy_of_the_trusted_lineage_is_marked_by_a_milestone_of_that_lineage` guard the other side.

Three such nodes of 298533c1 were upgraded on real processes. ffc20696 marked them all, and with the fix all were ready. No test in the repository has the node's part.
