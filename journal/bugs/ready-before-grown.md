# All nodes were ready while one disk had the whole world

Found by an AI model that tested the system and had not written it.

## How it showed

Two nodes joined a world of one. `/readyz` was 200 on all three, the first got a new disk, and the world was gone.

## Cause

Readiness looked only at the cells in which a node had a seat. The planner gives seats one at a time, from five seconds after the last join.

## Fix

A node that is no spare is not ready while some cell is short of the replicas that were asked for, and could be given to it. Once it has the seat, it waits for its replica as before. `/servingz` does not wait for this.

## What we considered

| option | why not |
|---|---|
| The cell's own nodes wait | The map does not say whether a node without seats is alive, so a dead one would keep them unready for good |

## What it cost

`cluster add` and `next-turn` wait until such a world has grown. While etcd is down it cannot grow, and the newcomers stay unready.

## Tests

`nodes_that_join_a_world_of_one_are_not_all_ready_before_it_has_three_replicas` failed before with "a node was ready with no replica of the world". The script that showed it passes.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester reran the original case once on the merged programs, and all 100 objects read back right. There was no time to read the change or to try a variation.

Another AI model that had not written the fix tried again later. It grew worlds from one node to three or five, and from three to five, with uneven zones or one node at a time, and wiped a minority of the first disks as soon as all were ready. All five had every object. Two spares that join a world of one are ready at once and hold nothing, which is as documented.
