# An etcd from before the upgrade condemned disks that had everything

Found by an AI model that tested the system and had not written it. No release had it, but 92b0118b has what the first fix cost.

## How it showed

etcd was backed up under 298533c1, and each disk was replaced. The world was upgraded, and went far on. When etcd was restored, all three running nodes marked themselves as having lost writes.

## Cause

A folder's number of writes in format 7 stops at the upgrade, and each disk counted from 0. So the earlier disk's milestone stayed ahead for ever.

## The first fix

A claim that is made of a note or a milestone of format 7 keeps its time. If etcd has a milestone of the folder itself, and the folder is not marked, the folder settles all that was witnessed before it.

The tester proposed that passing any milestone should settle all of format 7. That was not built: an old copy that met an etcd as old would then ignore every later witness.

## What that cost

The order of those witnesses rested on the clocks. If one went back between two milestones, an old copy that was upgraded with the first was not marked by the second.
And a folder of which etcd had no milestone at the upgrade was still marked by an etcd from the time of an earlier disk.

## The cure

[The maps give the order](../302-earlier-witnesses.md), and no clock does. `an_old_copy_is_marked_by_a_later_etcd_though_the_clock_went_back` and `a_folder_that_was_upgraded_with_an_empty_etcd_is_served_when_an_earlier_etcd_is_restored` were expected failures.

## What remains

A note has no map. So a folder of format 7 that has everything is marked on a machine that it had left under that format, and that has not rebooted since. It leaves the same evidence as a disk that was replaced. 298533c1 marks it too.
That ends when a running group has taken in each of its replicas anew, as after a reboot of its node alone. Nothing is lost.

`known_bug_a_folder_is_served_if_it_is_upgraded_on_a_machine_that_it_had_left` shows it. So does `known_bug_a_folder_is_served_if_it_returns_after_its_upgrade_to_a_machine_that_it_had_left`, whose folder the clocks had excused.

### An attempt to cure that

The first of the two was open in 92b0118b as well. The second it served, because the note's time was before that of the folder's own milestone. [This patch](old-etcd-condemns-upgraded-disks.patch) puts that rule back, in 12 lines.
It serves the sound folder. It also serves an old copy whose successor's clock was behind: `an_old_copy_that_was_upgraded_with_an_etcd_as_old_is_marked_by_a_later_note_though_the_clock_went_back` fails with it. So it was not kept: a wait loses nothing, and that does.

No rule without a clock can do it. Both cases are a folder that etcd knew at its upgrade, and a note with an unknown run, an unknown lineage and fewer writes.
The log's memberships could show that a running group had replaced the note's lineage, but they go with each truncation. Maps keep only a node's present lineage.

## Tests

`a_folder_that_etcd_knew_at_the_upgrade_is_not_marked_by_an_earlier_etcd` failed before the first fix. `an_old_copy_that_was_upgraded_with_an_etcd_as_old_is_marked_by_a_later_etcd_or_note` guards the other side. The script that showed it passes.

## Attempts to break it

An AI model that had not written the fix tried. It restored an etcd from the time of the earlier disks after four kinds of upgrade. The sound folders were served if the machines had rebooted, or if etcd had missed the last run of 298533c1, in one run each. They were marked if both had happened, and also if the new build had first been started on old copies, in 2 runs of 2 each (old-etcd-condemns-after-a-missed-run). Without the upgrade both were served.
