# Nodes went back to folders that they had left, knew it, and served

Found by an AI model that tested the system and had not written it.

## How it showed

Each node in turn moved to a new machine with an empty disk, and etcd was wiped during each move. Later all started on their first machines. They logged that they had been further than their disks, and served ten objects of ten at old versions. 298533c1 refused.

## Cause

A disk that began with an empty etcd counted its writes from 0, so only the time showed that it was the later. Since [clock-back-stops-the-world](clock-back-stops-the-world.md) the time ended a lineage, but marked no loss.

## Fix

etcd names the run that last logged an entry, and a folder that has not been through that run is marked. That needs no count.

## What it cost

[What a folder has, and what its witnesses claim](../285-evidence-of-a-loss.md) has the design, its cost and what remains.

## Tests

The random lives of `store/tests/evidence.rs` failed before. `a_folder_that_was_left_is_marked_though_its_successor_began_with_an_empty_etcd` came with the fix, and has this case alone. The script that showed it passes.

## Attempts to break it

An AI model that had not written the fix tried. It replaced three disks in turn and went back to the first ones, with and without a reboot. In two more worlds it swapped 12 folders each, under clocks from 20 minutes behind to 10 ahead, and then started on four earlier sets. All ten starts were refused, and the right folders then served everything. But when 298533c1 had replaced the disks, and the upgrade started on the first ones, they were served in three runs of three, where 298533c1 refuses: upgrade-serves-a-left-folder.
