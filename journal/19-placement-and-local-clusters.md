# Placing replicas, and running a cluster on one machine

## Placement

We want four things of a new world's cells: even load, replicas in different zones, a failed node's cells falling on several
others, and few peers for each node, so that heartbeats do not grow with the square of the cluster.

Random placement gives up the last. Fixed groups of three give up the third. Choosing the least loaded node for each
replica is nearly even, but not exactly, and says nothing about peers. We did not build those.

Instead the nodes stand in a ring, zones taking turns, and each round of cells uses the same few short steps from leader to
followers. Evenness then holds by symmetry. In the planner's tests, with 399 nodes in three zones, every node leads 4 cells,
holds 12 replicas, and has at most 16 peers; with 30 nodes, a node's 4 cells have 8 different followers. Zones of unequal size break
the symmetry, and then a second pass puts zones before evenness.

## Replacing a node

Rebuilding replicas is costly, and most absences are short, so the planner is slow to act. It waits a minute, moves one replica
of a cell at a time and four in all ([now for each node](95-rebuilding-and-its-evidence.md)), and leaves alone a cell without a majority. It starts counting again whenever it
may have been the blind one: after its own lease failed, after a pause, or while half the nodes seem gone.

A node that returns after it was replaced is a spare. Nothing moves back to it yet.

## Local clusters

**Processes are found by their data folder, not by pid.** `cluster.json` invites restarting a node by hand, which makes the stored
pid wrong, and in time a stranger's. A pid file would have the same fault. `cluster up` and `down` look for the folder on command lines.

**Ports.** Binding port 0 and closing it gives a port from the kernel's ephemeral range, which any outgoing connection may take while a
node is down. So ports are drawn from below that range. Two `cluster up` commands could still draw the same port before either's node
binds it, so each holds a UDP socket of that number meanwhile. Lock files would do too, but need a folder that all users share.
The ports of a stopped node are not reserved; the test harness, which runs many clusters at once, holds such sockets itself.

**etcd for a user who is not root.** `scripts/tools.sh` points apt at package lists of its own under `.tools/`, downloads
`etcd-server` and unpacks it there. Run as `nobody` with no etcd on the path, that took 4.6 s. Root takes the same way, since installing
the package would also start a system service.
