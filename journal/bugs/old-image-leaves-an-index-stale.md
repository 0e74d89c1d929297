# `old-image-leaves-an-index-stale`: a build without the indexes came back on an old folder, and led a cell

Found by a model that had not written the code.

## How it showed

One machine of three came back from an image from before a kind's first index, while etcd was down for a second. It caught up, was given a lead, and three of nine new accounts were missing from the index.
With a game that had begun to track accounts, an erasure left a session, an id and a timer.

## Cause

Only the node's own saved map refused such a build, and that had gone back with the folder. The handshake compared the game, the wire and the format, but not the indexed kinds. And a running node ignored a refusal by etcd's map.

## Fix

In the handshake, each end judges the other's build by the terms of its own map (`node/src/peers/hello.rs`). With no link, the old build gets no entry, no vote and no task.
A running node stops when its cluster's map in etcd refuses its build. Another cluster's map, in any format, still stops nobody.

## What it cost

The handshake has the build's indexed kinds, and may now have 32 KiB. If most replicas of a cell come back from such images at once, they link to each other until they reach etcd. That is an old majority, which no promise covers.

## Tests

`a_folder_and_a_build_from_before_the_indexes_get_no_link_without_etcd_and_stop_with_it` runs on three real nodes, and failed without the fix. `a_build_without_the_worlds_indexes_gets_no_link_though_its_own_map_admits_it` has both ends of the handshake.
