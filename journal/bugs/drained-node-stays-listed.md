# `drained-node-stays-listed`: a local cluster does not start after `drain`

**Fixed.** Nothing was lost. Found by running the manual's commands.

Only `cluster drain` took a node out of `cluster.json`. After a plain `drain`, `cluster up` started the node, which refused, and so it stopped all the others.
`cluster restart` failed too, and so did `cluster up` in the middle of a drain.

The `cluster` commands now read the maps in the nodes' folders. They forget a node if a map that descends from its own says that it has left, and keep its folder.
One whose folder has been emptied is not forgotten, and joins as new. `cluster up` starts a node that is still draining, but does not wait for it.

Two other ways were considered, and not built. If `drain` edited the file, it would miss a drain that was interrupted, or ordered by an address. If the node left a note, that would miss a node that was dead.

The tests are `a_stopped_cluster_forgets_a_drained_node_and_keeps_its_folder`, `a_restart_under_load_forgets_a_node_that_was_drained_while_it_was_dead`
and `a_cluster_that_was_stopped_in_the_middle_of_a_drain_comes_up_and_finishes_it`.
