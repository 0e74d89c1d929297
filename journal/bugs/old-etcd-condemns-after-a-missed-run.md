# An earlier etcd condemned sound disks after a wrong folder, or a missed run

Found by an AI model that tested the system and had not written it. 92b0118b has the second of its two cases. Nothing is lost.

## How it showed

Disks were replaced under 298533c1, and an etcd from before that was restored after the upgrade. All three sound folders were marked, in 2 runs of 2 for each case:

- The new build was first started on old copies, refused them, and then got the right folders.
- etcd missed the last run of 298533c1, and the machines rebooted before the upgrade.

## Cause

A folder [settles what earlier witnesses saw](old-etcd-condemns-upgraded-disks.md) only if etcd has a milestone of its last run, or of its lineage.
In the first case the wrong folder had replaced that milestone by a claim, which need not name the run. In the second, the milestone is of an earlier run, and the reboot has ended the lineage.

## Fix

For the first case, a wrong folder passes on the old milestone's time, run and write, beside its claim. The right folder then settles what it would have settled had it come first.

The tester proposed settling for a claim that names the folder's run. That was not built: by reading, the claim that a wrong folder leaves in etcd mostly names none.

## What it cost

One optional field in a milestone's JSON.

## The second case

A folder of format 7 knows only its last run, so it leaves the same evidence as a replaced disk that had made more writes. But its map does not.
A milestone of an earlier format is now passed over if [the folder's map was made from that etcd's](../302-earlier-witnesses.md). That covers the first case too, and its field is gone.

## Tests

`a_folder_that_etcd_knew_is_not_marked_by_an_earlier_etcd_though_wrong_ones_were_upgraded_first` failed before. `an_old_folder_that_is_upgraded_after_a_wrong_one_is_still_marked` guards the other side.
`a_folder_whose_last_run_etcd_missed_before_a_reboot_is_served_when_an_earlier_etcd_is_restored` was an expected failure. The script that showed the first case passed, in one run.

## Attempts to break it

An AI model that had not written the fix replaced three disks under 298533c1, and started the new build on old copies, then on empty folders, and then on the right ones, without the notes each time. Only the right folders became ready. After an etcd from before the replacement was put back, they still served the right balance. That was one run, and the open case was not tried.
