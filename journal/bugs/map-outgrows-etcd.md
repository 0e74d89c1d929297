# map-outgrows-etcd: a world that grew and shrank for long enough could no longer write its map

## How it showed

By measuring. The map [remembers every birth](forked-map.md) of a cell, in about 10 bytes if cells are born four at a time, and 16 if one by one. With the largest world, it passes the 1.5 MiB that etcd takes after 65,000 to 100,000 births.
From then on no roll or muster could be written, so a world that lost power would stay down. No world of that age was run.

## Cause

Nothing bounded the births, and none may be forgotten: a replica can be away for any time, and must then be told from another history's cell of the same number.

## Fix

A world bears at most 60,000 cells. After that it wants no more than it has, so nodes still join, take replicas and leads, and are drained. The planner logs a warning at each birth from 54,000 on.

## What it cost

A world that old cannot get back a cell that it retires. The way on is a backup and a restore. With twenty births a day, that is after eight years.

## Tests

`a_world_bears_no_more_cells_than_its_map_can_remember_and_its_nodes_can_still_come_and_go` fails without the limit. `the_largest_world_fits_after_all_the_births_that_it_may_have_though_each_took_a_write` measures 1,303 KiB, without certificates.

## Attempts to break it

Another AI model gave the planner worlds with 0 to 7 births left, and replaced six nodes in each by smaller and then larger ones, with the drain at four moments after each join. Then a node died.
Every drain ended, every replica was rebuilt, and no cell was left half open. That is `drains_end_and_dead_nodes_are_replaced_whenever_the_last_birth_comes`. It has no real cells, and no etcd.
