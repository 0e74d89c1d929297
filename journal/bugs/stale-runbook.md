# The runbook promised a cold start without etcd, and `status` then blamed running nodes

## How it showed

docs/operate/operations.md said that after all nodes were down, the world resumes "even without etcd". A review of fc20509 cut the power of all nodes and of etcd, and started
only the nodes. Nothing committed, which is right. But of each cell's three replicas, only one said that it needed etcd. The others said that they waited for a node,
and advised starting it or running `recover`. That node was running.

## Cause

The sentence was older than the roll, since which a muster needs etcd's grant. The runbook's table of troubles listed messages that no code printed any more.

A replica that has joined a muster stops saying hello, and stops looking at who is missing. So it kept the last complaint that it had made before it joined.

## Fix

A replica that joins a muster drops its complaint. While the caller keeps it waiting for the grant, it says that it needs etcd. `/readyz` now repeats a cell's trouble too.
The runbook says when etcd is needed, and its table lists what the code prints.

The same review found other false statements, which were corrected: when a queue makes a cell say `busy`, how deeply a client's arguments may nest, and the longest
wait that was measured with two nodes cut from two.

## What it cost

Nothing.

## What is left

Nothing. A replica that cannot reach its leader still took the cell for lost, which is [another bug](sound-cell-called-lost.md).

## Tests

`every_replica_in_a_muster_says_that_it_needs_etcd_and_none_blames_a_node_that_runs`, in the simulator, fails with the fix taken out. The independent check has the stage `cold_start_without_etcd`.

The first case was run again with its seed, 32010. Nothing committed without etcd, as before, and all 18 replicas said that they need it.

## Attempts to break it

The stage `cold_start_without_etcd` was run on real processes, with another seed. Every trouble named etcd, and the world went on 1.7 s after etcd was back. Nothing was found.
