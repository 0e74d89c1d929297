# `later-backup-hides-messages`: a newer backup's messages were hidden from those who had seen an older one

Found by an AI model that tested the system and had not written it.

## How it showed

An older backup was restored by mistake, and then the newest. A player who listened in between got none of the 10 messages that only the newest has, and her gaps had `missed` 0.

## Cause

Merely listening moved her cursors to the middle world's start. Such a number does not tell which backup that world was made of.

## Fix

A listener crosses a skip only on the way to an entry. Until then its cursor keeps its meaning in every world that descends from the one that gave it.

## What it cost

The `gap` of a restore comes with the next message, as that of a recovery does.

## Test

`a_listener_that_hears_nothing_in_a_restored_world_keeps_the_cursors_of_the_one_before`.

## What is left

A listener that has had an entry of that channel or inbox in the middle world, or `listening`, still misses the newer backup's messages with `missed` 0: `known_bug_a_listener_that_has_had_a_message_after_an_older_backup_learns_of_what_a_newer_one_has`.
[The lineage](recovery-hides-a-standbys-messages.md) shows that its cursor is foreign, but not where the two histories parted. If one backup is restored twice, the last world and the cursor are exactly the same, and nothing has been missed. So no gateway can answer both rightly.

| option | why not |
|---|---|
| Count all of the backup's entries as missed | Built in 975de5b7. It reports losses that did not happen whenever one backup is restored twice, which `listeners_and_readers_miss_nothing_in_a_cluster_that_has_stood_by_since_before_the_last_restore` forbids |
| Send them all again | They would come twice in that same case |
| Put the parting point into the numbers | 53 bits have no room for it beside the start |
| A mark in the cursors | It would be exact, but only for new clients. It was not built |

## Attempts to break it

An AI model that had not written the fix listened with the cursors of every earlier world in two chains of four restores. Each got exactly the later messages, and no gap counted any as missed. It did not restore an older backup and then a newer one.
