# next-turn-asks-one-node: `next-turn` took one node for all

Found by an AI model that tested the system and had not written it.

## How it showed

Three machines announced the default admin address, which is on loopback. n3 was dead, and on n1's machine `next-turn` named n2.

## Cause

Any 200 from the announced address counted, and `/readyz` names no node.

## Fix

A node is ready only if the one that answers has its name, its id and its cluster's. Otherwise the refusal gives the address that was tried.

## What it cost

Such a cluster must announce admin addresses that the command can reach.

## Tests

`next_turn_does_not_take_one_nodes_readiness_for_anothers`, in `cluster/tests/cluster/mistakes.rs`, failed before.

## Attempts to break it

An AI model that had not written the fix tried. It killed n3, and had a ready n3 of another cluster answer at its admin address. `next-turn` refused, and named that address, in 2 runs of 2. With a node paused it waited, and answered once that ran again.
