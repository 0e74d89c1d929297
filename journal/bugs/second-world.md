# second-world: new nodes at a wiped etcd founded an empty world, and the real nodes were told to empty their folders

## How it showed

In a review of fc20509, etcd lost its data while three new nodes were waiting for it. They reached it first, founded a world, and served players from it. A real node that was then restarted exited with
"give it an empty folder". One new node was enough for that half: its map, which was not founded, kept the real ones out even after it had stopped.

## Cause

Any node with an empty folder founded a world once three had registered. And a real map replaced one that was not founded only if that had nothing but the real nodes' own names and addresses.

## Fix

- Only a node with `--initial-nodes` founds a world. One without it waits, says so, and does not stand for planner until there is one.
  Tests that start nodes through the crate `unzoned-node`, which games do not use, still get a world of three unless they set `only_joins`.
- `cluster up` takes that flag out of its commands once the world serves. On Kubernetes it comes from a ConfigMap that is deleted after the first start, and systemd's `node.toml` has it commented out.
- A map that has opened replaces any that is not founded, since that has no data. The nodes that began it join the real world.
- In case the flag was left on, a node that has had to wait for etcd gives the others up to six seconds to put their map back. That is only a head start.
- No message advises emptying a folder any more, but the one to a drained node, which has nothing. They say to keep it, and [where to read on](../../docs/operations.md#when-etcd-has-lost-its-data).

## What it cost

A new cluster that is started by hand needs `--initial-nodes`, which used to default to 3. `dev` and `cluster up` are one command as before. A first start waits 0.3 s for each time that it found etcd down.

Nodes that have the flag and empty folders still found a world in an empty etcd, if no real node reaches it first. They cannot tell that from a first start. The real nodes then refuse it, and keep their data.
That is open, and `nodes_that_still_have_the_flag_of_a_first_start_found_no_second_world` is expected to fail. Left to try: found a world by a command that is run once, and by no flag.

## Tests

- `new_nodes_that_reach_a_wiped_etcd_first_found_no_world_and_join_the_real_one` and `a_node_of_cluster_up_makes_no_new_world_when_both_etcd_and_its_folder_are_empty`, on real processes. Both fail with fc20509's binary.
- `a_planner_that_was_not_told_how_many_nodes_to_wait_for_founds_no_world`.
- The review's own test, with its six tries of the race, was run again and passed. The change to the Kubernetes manifest has not run on Kubernetes.

## Attempts to break it

Three nodes with empty folders and `--initial-nodes` were started at a wiped etcd, under the real nodes' names. They made a second world, as is said above. A real node refused it, and no byte of its folder changed.
The cure in operations.md brought the real world back. The scripts in `bench/`, `checks/`, `deploy/` and `scripts/` were read: each that founds a world passes the flag, or uses `cluster up`.
