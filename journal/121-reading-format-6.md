# Deleting advances, and still reading format 6

## The problem

No build of wire 9 sent an advance, but 1,400 lines still settled what earlier ones had left: hails, lines and frozen leaders, some of them on the path of every letter.
They could not simply go. Ops and letters are stored by their positions in an enum, so deleting three moves every later one. And a folder of 4caf4877 has to open.

## The options

| option | why not |
|---|---|
| Rewrite the log at the first start | Replicas compare digests of their whole logs. Three nodes with different tails would have to rewrite alike, or each would take the others for a fork |
| A second set of types for format 6, translated on reading | About 300 lines of copies, which every change to the books would have to follow |
| Demand a clean stop, with a last checkpoint and an empty log | 4caf4877 writes no checkpoint when it stops, and a crashed world would be stranded |
| Keep replaying the old ops | An open line freezes a leader, so that is most of the code that was to go |
| **Keep their places, and nothing else** | Chosen |

Each deleted variant is replaced by one that holds an empty type. It has the old position, cannot be made, and fails to decode. A channel's three fields become one that decodes only if no advance is under way.
That is 40 lines, and format 7 is format 6 with additions.

## What it costs

A log that still has a hail or an advance cannot be read. That takes a world which once ran with `--advances true`, and has not yet truncated those entries. A replica that met one would take it for damage and erase itself,
on all three nodes alike. So the node decodes every entry and checkpoint of a format 6 folder before it touches anything, and refuses with the way forward, which is a backup.

We first meant to check when the store opens. That is too late: the node has joined by then, which can raise the map's format, and the old program would refuse the world.

Format 7 is written at once, and does not wait for `writable_format`. That rule protects old builds that share a cluster with new ones, and wire 10 shares none with wire 9.
