# An etcd from before the upgrade condemned disks that had everything

Found by an AI model that tested the system and had not written it. No release had it.

## How it showed

etcd was backed up under 298533c1, and each disk was replaced. The world was upgraded, and went far on. When etcd was restored, all three running nodes marked themselves as having lost writes.

## Cause

A folder's number of writes in format 7 stops at the upgrade, and each disk counted from 0. So the earlier disk's milestone stayed ahead for ever.

## Fix

A claim that is made of a note or a milestone of format 7 keeps its time. If etcd has a milestone of the folder itself, and the folder is not marked, the folder settles all that was witnessed before it.

The tester proposed that passing any milestone should settle all of format 7. That was not built: an old copy that met an etcd as old would then ignore every later witness.

## What it cost

The order of those witnesses rests on the clocks. If one went back between two milestones, an old copy that is upgraded with the first is not marked by the second. `known_bug_an_old_copy_is_marked_by_a_later_etcd_though_the_clock_went_back` shows it.

## What remains

Format 7 kept no history. In these cases a folder that has everything leaves the same evidence as a disk that was replaced, and is marked.

- It starts on a machine that it had left under format 7, and that has not rebooted since, before etcd has known it after the upgrade. 298533c1 marks it too. `known_bug_a_folder_is_served_if_it_is_upgraded_on_a_machine_that_it_had_left` shows it.
- etcd has no milestone of it at the upgrade, and an etcd from the time of an earlier disk is later restored. 298533c1 marks it only until it has made more writes than that disk. `known_bug_a_folder_that_was_upgraded_with_an_empty_etcd_is_served_when_an_earlier_etcd_is_restored` shows it.

## Tests

`a_folder_that_etcd_knew_at_the_upgrade_is_not_marked_by_an_earlier_etcd_or_note` failed before. `an_old_copy_that_was_upgraded_with_an_etcd_as_old_is_marked_by_a_later_etcd_or_note` guards the other side. The script that showed it passes.
