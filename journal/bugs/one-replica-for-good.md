# one-replica-for-good: a world that began on one node kept one replica, and `status` said `ok`

## How it showed

In a review of 4caf4877: `cluster up --nodes 1`, then `cluster add --nodes 2`. Every node had `--replicas 3`, yet each cell kept one replica. Nothing warned, and the alert compared with 1.
After one folder was lost, `recover` said that no replica was left.

## Cause

The planner cut the number down to the founders, and stored only the result.

## Fix

- Each node registers its `--replicas`, if it has the flag. The lowest counts, or 3 if no node has it. So a map of format 6 needs no migration.
- As nodes join, the planner adds seats: [one at a time, and only to a cell whose seats all vote](../145-growing-replicas.md).
- Until then, `status` and the console say `only 1 of 3 replicas`. The metric `cluster_replicas` is the number that was asked for, so `UnzonedCellsShortOfReplicas` fires. `dev` asks for one.

## What it cost

- A world that was made with `--replicas 1`, and whose nodes have since dropped the flag, grows to three.
- A world that has grown cannot be drained back to fewer nodes than it has replicas.
- With two nodes a cell has two replicas, and stops while either is down.

## Tests

- Five tests at the end of `crates/control/tests/planner.rs`, one of them on a map without the new field.
- The scenarios in `growing.rs`. One plays 40 seeds of crashes, reboots, partitions and emptied disks during the growth.
- `a_world_that_began_on_one_node_warns_until_it_has_grown_and_then_outlives_that_nodes_folder`, on real processes and under load.

## Attempts to break it

A model that wrote none of the cure made these, with [the independent check](../170-the-check-after-the-cures.md).
`one_to_three` killed, paused and rebooted nodes while cells had one and two voters, started the founder on an empty folder, and then lost its folder for good. Nothing was lost, also in a world that 4caf4877 had founded.
