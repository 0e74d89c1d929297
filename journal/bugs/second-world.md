# second-world: new nodes at a wiped etcd founded an empty world, and the real nodes were told to empty their folders

## How it showed

In a review of fc20509, etcd lost its data while three new nodes were waiting for it. They reached it first, founded a world, and served players from it. A real node that was then restarted exited with
"give it an empty folder". One new node was enough for that half: its map, which was not founded, kept the real ones out even after it had stopped.

## Cause

Any node with an empty folder founded a world once three had registered. And a real map replaced one that was not founded only if that had nothing but the real nodes' own names and addresses.

## Fix

- Only `found --nodes N` has a world made. It is run once, beside one node. It leaves an order in that node's folder, and the node deletes it when it has a world.
  So an empty folder never has one, and there is nothing to forget. Any other node waits, says so, and does not stand for planner until there is a world. `cluster up` writes the same order, for a new cluster only.
- `--initial-nodes` is gone. A node refuses it as a flag, in the environment and in the file, with an error that names `found`.
- A map that has opened replaces any that is not founded, since that has no data. The nodes that began it join the real world.
- No message advises emptying a folder any more, but the one to a drained node, which has nothing. They say to keep it, and [where to read on](../../docs/operate/recovery.md#when-etcd-has-lost-its-data).

## What it cost

A cluster that is started by hand needs one more command. `found` waits up to five seconds for the node's folder, so a script can run it right after starting the node. `dev` and `cluster up` are one command as before.

## What was tried first

The first fix kept the flag beside `found`, with a warning at every start, and a head start of up to six seconds for nodes that had a map. That left the bug open, and no fix was possible while the flag made a world.
Let the real nodes be stopped, or cut off. All that a new node can read is then its command line, its empty folder and the empty etcd. Each is byte for byte what it is at a first start, where it must found a world.

To accept the flag and ignore it would have spared old unit files. But a first start that relies on it would then wait for ever, and this upgrade stops all nodes anyway.

## What is left

An operator who runs `found` again, at an empty etcd, makes a second world. All that the new node can read is as at a first start, so no rule can refuse it.
[`second-world.py`](../../testing/open-bugs/cases/second-world.py) shows that, and is expected to fail.

Asking the peers was considered, and not built. A new node knows of no peer but from etcd. It could listen for real nodes that knock at its address, but they knock only at the addresses in their map, and only while they run.
Those that run put their map back into etcd anyway. So it would help only real nodes that reach the emptied ones and not etcd, and a node that lingers would keep a world that is restored at its old addresses from being founded.

Neither world's data is destroyed. Each store names its cluster, links refuse another's, and a node refuses a founded map of another cluster before it writes to its folder or to etcd. What players did in the second
world stays in that world's folders. It cannot be merged into the first.

## Tests

- `nodes_that_still_have_the_flag_of_a_first_start_found_no_second_world`, on real processes. While the flag existed, a player read from a second world there.
- `new_nodes_that_reach_a_wiped_etcd_first_found_no_world_and_join_the_real_one` and `a_node_of_cluster_up_makes_no_new_world_when_both_etcd_and_its_folder_are_empty`, on real processes. Both fail with fc20509's binary.
- `a_planner_that_was_not_told_how_many_nodes_to_wait_for_founds_no_world`.
- `an_order_to_make_a_world_is_good_for_only_one`, on real processes, for code that is new. `test_no_standing_configuration_lets_a_node_make_a_world` looks for the flag in `deploy/`, where it was in two files.
- `a_second_world_and_the_real_one_both_keep_what_they_have_committed`: each meets the other's map in etcd, with its own `map.json`, with the other's, and with none.
- The review's own test, with its six tries of the race, was run again and passed. The change to the Kubernetes manifest has not run on Kubernetes. The first act of `make rehearse`, which now uses `found`, was run with a debug build, and passed.

## Attempts to break it

While the flag existed, three nodes with empty folders and `--initial-nodes` were started at a wiped etcd, under the real nodes' names. They made a second world, as is said above. A real node refused it, and no byte of its folder changed.
The cure in operations.md brought the real world back.

A folder whose `map.json` was the second world's, beside the real store, was registered there, and had both its maps overwritten before the store was refused. This was found by reading. It is now refused first.

- **A wrong number could not be put right.** After `found --nodes 11`, `found --nodes 1` said that it would make a world, but the node had read the first order, and kept the planner's key. Now it reads the order until it has a world.
  `an_order_for_too_many_nodes_can_be_put_right` failed before. An order to *another* node still waits for the first one's.
- The Kubernetes steps waited for a pod that might not exist yet. They now wait for its creation first. That was only read, as were the steps for systemd. No other script or page starts a first node without `found` or the flag.
- Three nodes with `--await-restore` were given `found`, and lost their power after the first muster and before the world opened, four times. Once etcd was set back too. Each time a second muster followed, and a backup was restored.
  A lone node refused `found` and `--etcd`, and kept its data.
- `an_order_to_make_a_world_is_good_for_only_one` fails if the order is not deleted, and `a_second_world_and_the_real_one_both_keep_what_they_have_committed` if another cluster's `map.json` is not refused.

## Attempts to break it

A model that wrote none of the cure made these, with [the independent check](../170-the-check-after-the-cures.md).
`second_world` let three new nodes reach a wiped etcd 8 s before the old ones. They founded nothing.
