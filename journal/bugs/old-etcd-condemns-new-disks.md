# An old etcd condemned disks that were newer than it

Found by an AI model that tested the system and had not written it.

## How it showed

Two disks were replaced, one at a time. After a power cut, etcd came back from a copy that was older than both. They marked themselves as having lost writes, though they had every commit.

## Cause

A new store counted its writes from 0, so the old disk's milestone looked like its future.

## Fix

Under a new lineage a node skips its count to 2^36 past etcd's last milestone (`store/src/lineage/count.rs`). That is also past whatever the old disk wrote unseen. The log keeps how much has been skipped.

It skips only with its first entry. Otherwise a short run on an empty folder, as when a volume has not mounted, would condemn the right one. Until then its milestones carry the number that it will skip to.

The count has since given way to [a history of the folder's runs](../285-evidence-of-a-loss.md).

## What we considered

| option | why not |
|---|---|
| Compare only milestones of the same store | A return to the old disk would go unnoticed |
| Skip the log's own numbers | A start tells a tear from damage by their being consecutive |

## What it cost

A milestone has one more field.

## What remained

A disk that was new while etcd had no milestone of its node knew of no disk before it. If an earlier etcd was then restored, it was still suspected.
Now [each catch-up leaves a bound](../301-a-loss-is-judged-by-places.md), whether or not the disk knows of a loss, and an earlier disk's entries are within it.

`a_folder_that_began_with_an_empty_etcd_is_not_marked_when_an_earlier_etcd_is_restored` was an expected failure. `new_disks_that_etcd_was_wiped_for_are_served_when_an_earlier_one_is_restored_and_the_old_are_not` has the whole case on real processes.

## Tests

`a_new_disk_counts_on_from_the_old_one_even_if_it_is_restarted_before_its_first_entry` failed before. `a_run_on_an_empty_folder_that_logged_no_entry_is_not_held_against_the_right_one` guards what worked. The script that showed it passes.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester reran the original case once on the merged programs, and all 50 objects read back right. There was no time to read the change or to try a variation.

Another AI model that had not written the fix tried again later. It replaced eight disks and restored etcd from four random older copies in one world, and no sound disk was condemned. Old copies were still refused after new disks, a wiped etcd and the upgrade. It found two faults that 298533c1 has too: a refused start on an empty or old folder overwrites etcd's milestone, so that the next old copy is served (`wrong-folder-erases-the-milestone`, 4 of 4), and after a boot without its volume the right folder is condemned (`right-folder-condemned-after-a-boot`, 2 of 2).
