# refused-for-a-past-build: after a full stop, nodes of one build refused each other

No task was lost, and no answer was wrong.

## How it showed

A cluster of 06d371e, with wire 7, was stopped whole, and all its nodes were started at once with a build of wire 8 (`stage.py older_wire --how kill`, seed 61002). Every old lease had ended.
Yet a node exited: "this node and node n2 cannot work together: one speaks wire version 8, and the other 7". No node of wire 7 was running.
On the way back two nodes refused each other, and were refused at every restart for 5 s. With nothing to restart them they would have stayed down.

## Cause

A node takes its name in etcd, and then writes its build into the map. Another that looked in between saw that it was alive, and judged it by the build of its last process.
By reading, the same could happen when TLS is brought to a cluster, which also takes a full stop.

## Fix

The key with which a node takes its name says which wire and which certificates it brings, until its first report. If the map says otherwise, that node has not registered, and is passed over (`etcd/presence.rs`).
It is judged itself when it registers, against those who have by then.

## What it cost

A few bytes in a node's first record, which older builds ignore. Those builds still have the bug, so start them one after another.

A node reads the map, and then the keys. If another both registers and reports between those two reads, the first was still refused. That was [seen later, and fixed](upgrade-refuses-the-slower-node.md).

## Tests

`a_node_is_not_refused_for_the_last_build_of_one_that_starts_beside_it`, on real processes, failed without the fix. So did the stage, which now passes with seeds 61001 and 61002. It waits for the old leases, and starts the old build's nodes in turn.
There is also `a_node_that_has_yet_to_register_is_not_taken_for_its_last_process` (`control`).

## Attempts to break it

By a second AI model, which did not break it.

- **Can two nodes that cannot work together now both be admitted?** Not in more cases than before. A small model, which was not kept, tried every order of the claims, reads, writes and reports of two and three nodes, with two wires.
  Of its 80 cases, the same 40 let both in with and without the fix. A node whose build has not changed writes no map, so it can register between another's look at the keys and that one's write. With a write from every node, none did.
  That was not seen on real processes. By reading, their links then refuse each other and say why, so it costs no data.
- By reading, 06d371e's record does not deny unknown fields, so that build passes over the new one. A record without it, or with one that cannot be read, counts as registered, which is the stricter answer.
- By reading, a node whose certificate changes between its claim and its first report is passed over until that report.
