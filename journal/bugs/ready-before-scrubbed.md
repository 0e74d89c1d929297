# A node was ready with damage that it had not read

Found by an AI model that tested the system and had not written it.

## How it showed

n1 restarted with eight damaged bytes in a file of objects. All nodes were ready, so n2 got a new disk. A player then read the object, n1 set its store aside, and every cell stopped with two empty disks.

## Cause

Readiness knew nothing of the scrub, which began ten minutes after a start.

## Fix

The first scrub begins at once, on a thread of its own, and takes half of the disk's time. The node is not ready until that has ended. It votes and serves players meanwhile.

## What we considered

| option | why not |
|---|---|
| Mend only the damaged cell | That cell would still have one sound copy of three when all nodes said that a disk may go |

## What it cost

Each start reads all objects, so a rolling restart waits for that at each turn.

## What remains

Damage that arises while a node runs is unknown until the next scrub, and one damaged file still costs the node all of its replicas.

## Tests

`a_node_with_a_damaged_object_is_not_ready_before_it_has_mended_itself` failed before with "it is ready, with its damage".

The script that showed it needs n1 to be ready with its damage, so it now ends with "n1 found the damage before it was ready".

## Attempts to break it

An AI model that had not written the fix tried. It flipped one bit in seven files of objects or books in turn, three of them in a world of 360 MB under load. Each time the node set its data aside before it was seen ready, and every object read back right.
