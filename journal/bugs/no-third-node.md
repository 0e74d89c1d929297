# no-third-node: two nodes that no third joins cannot run a task together

**Open.**

## How it shows

Four nodes reach each other only along a line. A task at one end that needs an object at the other gets `unavailable`, though every cell has a leader. A link that is slow or lossy, but not cut, is not routed round either.

## Why it stays

A connection is [relayed](../27-relays-and-lost-maps.md) by one node at most. Longer routes are possible, and have not been built. They take two faults to be of use, and each packet would load more nodes.

## Its test

[`no-third-node.py`](../../testing/open-bugs/cases/no-third-node.py). In its control one node reaches both ends, and the task commits. The lossy link has no test.
