# A folder's map can mislead its upgrade

Open for folders of format 7. No release has it.

An upgraded folder [passes over an etcd whose map is older than its own](../302-earlier-witnesses.md). But the map is in `map.json`, outside `store/`, so it need not be of the same time as the log.

| what it takes | what happens | test |
|---|---|---|
| Before the upgrade only `store/` is put back from a copy, and the machine reboots. etcd is restored to a time after that copy, and before the folder's map | etcd is passed over, and **the old copy is served.** 298533c1 refuses it | `known_bug_an_old_store_of_format_7_is_marked_though_its_folder_has_a_later_map_than_etcd` |
| The first start is killed when it has saved a map, and not yet opened the store. An etcd from the time of an earlier disk is restored | A sound folder is marked, as by 298533c1. Nothing is lost | `known_bug_a_folder_that_has_lost_its_earlier_map_is_served_when_an_earlier_etcd_is_restored` |

Both tests give a real store the maps that a node would give it. Commits are lost only if the first happens to most of a cell's disks.

## The fix for format 8

Its milestones say where the logs ended. One that is further on than the folder, in a cell that the folder has, is now believed whatever the maps say.
`an_old_store_of_format_8_is_marked_though_its_folder_has_a_later_map_than_etcd` failed before: all three old copies were served, which 92b0118b refuses.

## What is left

A milestone of format 7 has only a number of writes, and each disk counted from 0. So an old store beside a later map looks like a new disk beside an earlier etcd.
To believe etcd there is the second row, for every such folder: [the bug that the maps cured](old-etcd-condemns-upgraded-disks.md).
A milestone of format 8 is still passed over if it is further on only in cells that the copy does not have, or that were not among its 32.
