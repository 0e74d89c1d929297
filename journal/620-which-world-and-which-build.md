# 620. Which world, and which build

Six bugs had one shape: something was believed that nobody had proved. That a map was fresh, that a peer's build was welcome, that two addresses were one world, or that a cluster's id named one world.

## Dropping fields

A node may drop a field only if no other build can have stored it a moment ago ([the bug](bugs/late-map-drops-a-fresh-field.md)).

| option | why not |
|---|---|
| After a frame from another build, drop nothing until the map has been read again | A node can get the object through a third, and never hear the newer one |
| Trust a watch for less time, or remember a frame for longer | That only narrows the gap |
| The newer node waits until each dropping node has written that it knows, or has lost its lease | It is right, but it takes a write to etcd from every node. And a node that has lost its lease must stop by its own clock, so it needs the next option too |
| **The map is a lease of 5 s, and a newcomer outwaits it** | Chosen. No message has to arrive |

## Builds that the map refuses

Each node used to judge only itself, by the map in its own folder, and a folder can go back ([the bug](bugs/old-image-leaves-an-index-stale.md)). Now each end of a link also judges the other by its own map. A majority with sound folders is then enough, and etcd is not needed.
To make every start wait for etcd would have closed it too, but then no node could restart during an outage of etcd.

## Two addresses

A command must show that its session and its admin port are in one world ([the bug](bugs/sweep-lists-another-world.md)).

| option | why not |
|---|---|
| Compare the clusters' ids | A copy has the same one, unless somebody has said that it is a copy. And the players' protocol does not tell it |
| Ask the admin port whether the session exists | The first idea. But a session's name comes from its cell's slot and log index, so a copy gives out the same names |
| Check once, at the start | With several addresses for players, the next session may be in another world |
| **Each session has a random number echoed, and the admin port must show that reply in the session** | Chosen. It needs no id, so it tells any two worlds apart |

## Copies

A following backup must tell a copy from its original ([the bug](bugs/copy-takes-the-originals-folder.md)). A copy and a moved cluster have the same bytes, so only the operator knows which it is.

| option | why not |
|---|---|
| Go by etcd's addresses or its cluster id | They also change when a cluster is moved, or etcd is rebuilt. The backups would then stop just after a disaster |
| Give the copy a new cluster id | That means rewriting every node's store and map, and etcd, in a way that survives a kill |
| **The nodes of a copy have a name for it, which is mixed into the id that they show** | Chosen. Nothing that is stored changes |
