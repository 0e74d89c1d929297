# retired-cell-stops-its-node: damage in data that nobody needed stopped a node

**Fixed.** No answer was wrong.

A node kept a replica's data in doubt, its cell was retired, and that log was then damaged. The node stops if all of a damaged cell's replicas are its own, and that is true of a cell with none.
So it stopped at every start, and took its other replicas with it. Now it logs the damage, and leaves the data as it is.

The simulator's seed `reshaping/698` found it at 5eae2da4. `damage_stops_a_node_only_if_it_is_in_the_only_copy_of_a_cell_that_the_map_has` failed without the fix.
