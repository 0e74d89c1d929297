# A folder's map could mislead its upgrade

No release has it. **The wrong answer is fixed.** One needless wait is left, which 298533c1 and 92b0118b have too.

An upgraded folder [passes over an etcd whose map is older than its own](../302-earlier-witnesses.md). But the map is in `map.json`, outside `store/`, so it need not be of the same time as the log.

## How it showed

Before the upgrade only `store/` was put back from a copy, and the machine rebooted. etcd was restored to a time after that copy, and before the folder's map. It was passed over, and **the old copy was served,** which 298533c1 and 92b0118b refuse.

## The first fix

A milestone of format 8 says where the logs ended. One that is further on than the folder, in a cell that the folder has, is believed whatever the maps say.
That left format 7, whose milestones have no ends, and a milestone that was further on only in cells which the copy lacks, or which were not among its 32.

## The cure

The map now counts only once the store has been found sound: by a note, or by an etcd that was no older than the map. An old store meets neither. If format 8 had already taken the folder for the successor of that milestone's, that will do too.
Without that, a node with over 31 cells that had rebooted would be marked where 92b0118b serves it.

To drop the maps altogether would be simpler. But then every etcd from before a disk's replacement marks it, which is [the bug that they cured](old-etcd-condemns-upgraded-disks.md).

It costs this: a folder of format 7 whose first witness after the upgrade is an etcd from before its disk is marked again, as by both earlier releases.

## Tests

`an_old_store_of_format_7_is_marked_though_its_folder_has_a_later_map_than_etcd` was an expected failure. The three tests `an_old_store_beside_a_later_map_is_marked_…` failed too.
`what_format_7_refused_is_still_refused…` listed four cases that had gone from refused to served, and now lists two. All give a real store the maps that a node would give it.

## What is left

The first start is killed when it has saved a map, and not yet opened the store. An etcd from the time of an earlier disk is then restored. A sound folder of format 7 is marked, and nothing is lost: `known_bug_a_folder_that_has_lost_its_earlier_map_is_served_when_an_earlier_etcd_is_restored`.

An old store still passes for sound on a machine that the node left when that copy was made, since the note there is as old. [The guarantees](../../docs/concepts/guarantees.md#what-keeps-working) list such a return as not survived.
