# replica-goes-to-and-fro: the planner and the node judged room by two rules

A model that had not written the code found it, in a build that was never released.

## How it showed

A node joined an idle world, with a disk that had room for only a part of its share. One cell's seats then changed 234 times in 47 s, and went on changing. The node was never ready, and `status` did not say why.

## Cause

The node told the planner what was free beyond its reserve. But it held a new replica to a stricter figure, which also leaves out half of another reserve, the largest merge, and what the node is bound to write.
Between the two, the planner gave the seat, the node turned it down, the planner took it back at once, and remembered nothing. A rebuild could go between two such nodes in the same way. So could a replica whose arrival filled a disk, and whose going made room for it.

## Fix

The node reports the very figure that it holds a new replica to (`node/src/space.rs`).

The two may still disagree, since reports are late and sizes are estimates. So the planner also doubts a node that has turned a replica down, or has stayed full (`planner/doubts.rs`). For ten minutes it believes only half of the room that the node has gained since. The time doubles with each further refusal, up to a day.
Every step asks the same `Room`, so this covers rebuilds, drains, evening out and moves of data, and `status` says `WAITING`.

To avoid the node for ten minutes, like one on which a replica has stalled, would not have been enough. A rebuild may use such a node if it has no other, so it would still have gone between two of them. And a larger disk would not have ended the wait.

## What it cost

The planner fills a disk a little less. A node that has turned down a large replica may be refused a small one that would fit, until the doubt ends or the node has more room. A new planner has no doubts, and tries once more.
The planner does not know how much a replica adds to the largest merge. So one with many small objects can still fill a disk that it barely fits, until it is taken away a minute later.

## Tests

In `control/tests/planner.rs`, `a_node_that_turns_down_its_share_is_asked_ever_more_seldom_until_it_has_more_room` and the two after it failed before. In the first, the node was given a seat 298 times in ten minutes, and now once.

On real nodes, the newcomer now takes the replicas that fit and is ready, the map rests, and `status` says that the next replica waits for room.
